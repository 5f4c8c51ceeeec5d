"""Which reference an image uses: selection, the proposer's check of the prediction, and retirement."""
