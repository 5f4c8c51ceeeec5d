"""Process wiring for each role: sockets, disks and clocks around the state machines."""
