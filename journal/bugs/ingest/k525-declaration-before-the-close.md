# K525: a declaration just before the close of a partial image

A change to batch replication, which ingest does not use, made `test_late_file_of_a_rival_from_the_same_camera_stays_with_the_rival` fail: the
rival's late file never got a manifest. The change had only shifted the simulator's random draws by 50 ms.

A partial image is sealed at `seal_timeout_s`, and its open object is closed at the next check. A repeated declaration without new names returns
early while the object is open. Between the seal and the check it therefore got an upload plan, and the object was closed a millisecond later.
The file was stored, but no ledger asked for it until the client declared again. No client was told "held", so nothing confirmed was lost.

| Attempt | Result |
| --- | --- |
| First guess: the emptied summit learns the winner's batch too early | Wrong. The two runs already differed before the links returned. |
| Keep the object open for 2 s after `declaration_time`, in the sealer | No effect, because the early return does not set that time. |
| Treat a sealed object past its timeout as closed, so that the declaration opens it again (`_open_submission`) | Chosen. |

The test covers the race only while its timing falls into that window.
