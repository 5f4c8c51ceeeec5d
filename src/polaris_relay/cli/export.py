"""`polaris export`."""

import importlib.util
from typing import Annotated

import typer

from polaris_relay.cli.batch_formats import format_batch_table
from polaris_relay.cli.gateway_options import GatewayOptions, StartOption
from polaris_relay.cli.options import create_app, expand_option_groups
from polaris_relay.cli.selection_options import AlertOptions, FootprintsOption, InstrumentsOption
from polaris_relay.client.subscriber import Subscriber
from polaris_relay.client.subscription.kafka_messages import MessageFormat
from polaris_relay.model.errors import InvalidInputError, PolarisError

app = create_app("Copy the alert stream to another system.")


def _parse_property(assignment: str) -> tuple[str, str]:
    name, separator, value = assignment.partition("=")
    if not separator:
        raise InvalidInputError(f"invalid --property {name!r}: expected NAME=VALUE")
    return name.strip(), value.strip()


@app.command("kafka")
@expand_option_groups
def export_to_kafka(
    *,
    bootstrap_servers: Annotated[str, typer.Option(metavar="HOST:PORT,...", help="Kafka brokers.")],
    topic: Annotated[
        str, typer.Option(help="Topic for alerts. TOPIC.batches gets envelopes, and TOPIC.cursor cursors.")
    ] = "polaris-alerts",
    assignments: Annotated[
        list[str] | None,
        typer.Option("--property", "-X", metavar="NAME=VALUE", help="librdkafka property. May be repeated."),
    ] = None,
    schema_id: Annotated[
        int | None, typer.Option(min=0, max=2**31 - 1, help="Prefix each value with this Schema Registry ID.")
    ] = None,
    has_cutouts: Annotated[
        bool, typer.Option("--packets", help="Add each alert's three cutouts. Needs a broker token.")
    ] = False,
    is_self_describing: Annotated[
        bool, typer.Option("--self-describing", help="Make each value an Avro file with its schema.")
    ] = False,
    start: StartOption = "earliest",
    follow: Annotated[bool, typer.Option(help="Wait for new batches after the stored ones.")] = True,
    instruments: InstrumentsOption = None,
    has_footprints: FootprintsOption = False,
    gateway: GatewayOptions,
    alert_options: AlertOptions,
) -> None:
    """Write one Avro message per alert, keyed by alert ID, with the cursor in the same transaction."""
    if importlib.util.find_spec("confluent_kafka") is None:
        raise PolarisError("the Kafka export needs confluent-kafka: install the extra `kafka`")
    from polaris_relay.client.subscription.kafka_export import KafkaExporter

    access = gateway.resolve_access()
    selections = alert_options.read_selections()
    properties = {"bootstrap.servers": bootstrap_servers} | dict(map(_parse_property, assignments or []))
    message_format = MessageFormat(
        schema_id,
        has_cutouts=has_cutouts,
        is_self_describing=is_self_describing,
        has_extras=bool(alert_options.extras),
    )
    with Subscriber(*access, start=start) as subscriber:
        start_cursor = subscriber.fetch_start_cursor()
    KafkaExporter(topic, properties, message_format).export_batches(
        lambda cursor: Subscriber(
            *access,
            cursor=cursor,
            follow=follow,
            instrument=instruments,
            footprints=has_footprints,
            **selections,
        ),
        lambda batch: typer.echo(format_batch_table(batch, max_rows=0)),
        start_cursor,
    )
