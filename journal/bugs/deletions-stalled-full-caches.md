# Deletions stalled nodes with a full cache
