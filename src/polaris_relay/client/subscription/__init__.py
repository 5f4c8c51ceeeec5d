"""The parts of the subscriber: its gateways, its stream, the forms of its results, and the Kafka export."""
