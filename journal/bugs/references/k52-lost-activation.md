# K52: the wrong pipeline published

**Found by** independent testers, in five ways.

**Symptom.** A confirmed `pipeline activate` was undone by an empty or rolled-back summit catalog, and ignored for an image that preceded its
reference. A changed `pipeline_id` setting had no effect after the first image.

**Cause.** Only the summit's catalogs stored an activation. Every ledger without one guessed it from the newest 100 images.

**Fix.** Every ledger stores the newest activation and repeats it in its inventory, and the command returns when both processing sites have it. The
guess is deleted. A summit ledger pins a version only after it has merged another voting site's record, and otherwise leaves that to the proposer.
A manifest would have replicated the activation too, but release 0.5.0 cannot decode a new kind.

**Tests.** `tests/references/test_simulated_pipelines.py`.

**Cost.** An activation takes an ocean round trip, and is refused until both processing sites are upgraded. Images that a restarted, isolated summit
takes are processed only once their manifest arrives.
