# Attending from the encoded spans

## Problem

Six 16 GB machines held 18 of 25 sessions on different contracts of 12,000 tokens under `retrieval-70`, and 24 under `clusters-20`.
