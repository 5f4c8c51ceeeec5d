# Hot standby or processing on demand

Base can subtract every image, or only those that it takes over. Both are built (`standby_mode`). They were timed
alternately at 9148bb7: 60 MB frames, `netns` links, MTU 1500, ext4, three subscribers, all sites on 14 cores.

| Seconds from readout to the last subscriber | Hot | On demand |
| --- | --- | --- |
| Healthy, first image | 1.74, 1.82, 1.59 | 1.49, 1.46, 1.39 |
| Healthy, second image | 1.42, 1.49, 1.50 | 1.40, 1.43, 1.27 |
| Ocean cut 0.5 s after readout | 1.46, 1.57, 1.51 | 1.56, 1.56, 1.54 |
| The same, first subscriber | 1.31, 1.29, 1.29 | 1.52, 1.49, 1.54 |
| Ocean already down | 0.69, 0.80, 0.69 | 1.23, 1.24, 1.22 |

On demand, subtraction starts only after the manifest and the failover decision, so it no longer overlaps the transfer.
That costs 0.5 s during an outage. Its gain on healthy links probably comes from the sites sharing cores here.

Hot standby costs about 31 core-seconds per 6 GB image, or one core on average. On demand was not run at that size. It
would put those 31 core-seconds after the decision: 0.3 s on 96 cores, and 4 s on 8.

Hot stays the default. It is cheap, it is faster when it matters, and it exercises the failover path on every image.
