# One memory bound for requests, embeddings and the draft model
