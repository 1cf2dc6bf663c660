# A call got `503 block_missing` if a block was dropped between its fence and its scan

**Status:** Fixed.

**Found by:** further seeds of `sum_runner_test`, 2173 and 2184.

**How it showed:** The scan of an older version failed, after a restore and a merge had removed one of its files. On simulated nodes, a call that waited for a worker while its rows were deleted got a retryable `503`. No answer was wrong.

**Cause:** Only a merge keeps the files of its sources open for older versions. An expiry, the delete of a block's last row, a drop and a restore do not, and the next checkpoint removes the files. The host's error then ended the call. It had been so since the first row store.

**Fix:** A missing file of a retired block has its own reason, on which relays and the coordinator order the partitions again, as they do after damage. We did not keep these files open too, since one expiry or restore can retire thousands.

**Test:** `RetiredBlocks.ACallWhoseRowsAreDeletedUnderItIsAnswered`, which got the `503` with each seed.
