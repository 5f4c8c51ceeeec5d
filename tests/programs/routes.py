"""Every HTTP route of every server, classified by what programs do to it. A new route needs a row here."""

import enum


class Policy(enum.Enum):
    NO_IMAGE_DATA = enum.auto()
    """The reply is the same whichever images exist, except for cursors."""
    TRUSTED = enum.auto()
    """No subscriber or reader may call it."""
    FILTERED = enum.auto()
    """It calls `security.access.is_visible`, and test_cluster.py checks the result."""


_HANDLERS_BY_POLICY = {
    Policy.NO_IMAGE_DATA: {
        "gateway": "_handle_status _handle_schema _handle_openapi _handle_ticket _handle_upload "
        "_handle_revocation _get_page _get_static_file",
        "node": "_get_merge_ages handle_liveness handle_readiness",
    },
    Policy.TRUSTED: {
        "node": "_announce_field _predict_reference _abandon_files _list_objects _get_status _list_outages "
        "_activate_pipeline _get_incarnation _post_declaration _wait_for_submissions _offer_stream "
        "_start_stream _retire_reference _reprocess_image _withdraw_image _record_heartbeat _forget_watcher "
        "_verify_site _get_progress handle_request _put_file offer_stream start_stream "
        "_list_pending_images store_revocation",
        # The operator's access token guards the whole dashboard.
        "dashboard": "_get_page _STATIC_DIRECTORY _get_snapshot _get_image _get_alert _get_cutout _set_fault",
        # A private socket of one node.
        "runtime": "handle_query",
    },
    Policy.FILTERED: {
        "gateway": "_handle_batch_stream _handle_packet_stream _handle_standby _handle_batch _handle_images "
        "_handle_search _handle_cone_search _handle_cutout _handle_cutout_group _handle_light_curve "
        "_handle_coverage",
        "node": "_get_object _get_file _list_arrivals handle_metrics",
    },
}
POLICIES = {
    (package, handler): policy
    for policy, packages in _HANDLERS_BY_POLICY.items()
    for package, handlers in packages.items()
    for handler in handlers.split()
}
"""By package and name of the handler."""

GATEWAY_PROBES = {
    "_handle_batch_stream": [
        "/v1/batches/stream?start=earliest",
        "/v1/batches/stream?start=earliest&instrument=private-camera&format=sse-multiline",
    ],
    "_handle_batch": ["/v1/images/{image_id}/batch"],
    "_handle_images": [
        "/v1/images?allow_partial=true",
        "/v1/images?allow_partial=true&instrument=private-camera",
    ],
    "_handle_search": ["/v1/alerts?format=json", "/v1/alerts?format=csv&limit=1", "/v1/alerts/{alert_id}"],
    "_handle_cone_search": ["/v1/scs?RA={ra}&DEC={dec}&SR=0.001"],
    "_handle_light_curve": ["/v1/lightcurve?ra={ra}&dec={dec}"],
}
"""Requests whose reply names the private image to a member of its program, and to nobody else."""
SEPARATELY_TESTED_HANDLERS = {
    "_handle_packet_stream",
    "_handle_standby",
    "_handle_cutout",
    "_handle_cutout_group",
    "_handle_coverage",
}
"""The filtered routes of a gateway whose replies are no text, or which need an upload (tests/search)."""
