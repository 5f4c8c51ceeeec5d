from polaris_relay.custody.relay.push_credits import PushCredits
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.protocol.custody_messages import Forwarding, Urgency
from polaris_relay.protocol.flow_control import USUAL_WINDOW_IMAGES
from polaris_relay.protocol.scheduling import SchedulingKey
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster

CONFIG = plan_cluster(ClusterOptions()).config
FORWARDING = Forwarding(0, None)


def create_file(index):
    return FileKey(ObjectKey(ObjectKind.IMAGE, f"image-{index}"), "D0.fits", 1, bytes(32))


def take_files(credits, now):
    return [file for image in credits.take_admitted_images(now) for file in image.files]


def create_full_credits(withheld_count):
    credits, pushed = PushCredits(CONFIG, "summit"), []
    files = [create_file(index) for index in range(USUAL_WINDOW_IMAGES + withheld_count)]
    for file in files:
        credits.admit_file(file, FORWARDING, SchedulingKey(Urgency.FRESH, 0.0), 0.0)
        pushed += take_files(credits, 0.0)
    assert pushed == files[:USUAL_WINDOW_IMAGES]
    return credits, pushed, files[USUAL_WINDOW_IMAGES:]


def test_returned_credit_goes_to_the_oldest_image_that_no_ledger_has_requested():
    credits, pushed, withheld = create_full_credits(3)
    assert credits.take_file(withheld[0]) == FORWARDING
    credits.return_credit(pushed[0].object_key, 30.0)
    assert take_files(credits, 30.0) == [withheld[1]]


def test_image_that_passes_its_deadline_without_a_credit_is_left_to_the_ledgers():
    credits, _, _ = create_full_credits(3)
    credits.handle_tick(CONFIG.settings.deadline_s)
    assert take_files(credits, CONFIG.settings.deadline_s) == []
