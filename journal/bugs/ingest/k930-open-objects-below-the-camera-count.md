# K930: the summit refused declarations beyond 1,024 open images

**Found by** a review. The target has 1,250 cameras, which may all declare an image before its readout.

**Symptom.** The further cameras got "too many objects are waiting for files", and retried until another image was sealed.

**Fix.** `MAX_OPEN_OBJECTS` is 4,096.

**Test.** `tests/simulation/test_declarations.py::test_every_camera_of_the_target_can_declare_an_image_before_its_readout`.
