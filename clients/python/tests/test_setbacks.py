"""What the client concludes from an operation's failed attempts, in every order. No cluster is needed."""

import itertools

from grpc import StatusCode

from rightlink import Invalid, OutcomeUnknown, Refused
from rightlink._setbacks import Outdated, Setbacks
from rightlink.store_pb2 import Failure

SILENCE = Failure(code=StatusCode.DEADLINE_EXCEEDED.value[0], message="no answer", refused=False)
UNAVAILABLE = Failure(code=StatusCode.UNAVAILABLE.value[0], message="no majority", refused=True)
DENIED = Failure(code=StatusCode.PERMISSION_DENIED.value[0], message="revoked", refused=True)


def test_a_write_is_refused_only_if_every_attempt_was_refused() -> None:
    for count in range(1, 5):
        for attempts in itertools.product([SILENCE, UNAVAILABLE, DENIED], repeat=count):
            write, read = Setbacks(writes=True), Setbacks(writes=False)
            for failure in attempts:
                write.note(failure)
                read.note(failure)
            assert isinstance(read.error(""), Refused), attempts
            if SILENCE in attempts:
                assert isinstance(write.error(""), OutcomeUnknown) and not write.is_hopeless, attempts
            else:
                assert isinstance(write.error(""), Refused), attempts


def test_a_write_with_an_outdated_stamp_ends_at_once_and_is_sent_anew_only_if_no_attempt_is_in_doubt() -> None:
    outdated = Failure(code=StatusCode.ABORTED.value[0], message="too old", refused=True)
    for earlier, expected in [(UNAVAILABLE, Outdated), (SILENCE, OutcomeUnknown)]:
        write = Setbacks(writes=True)
        write.note(earlier)
        write.note(outdated)
        assert write.is_hopeless and type(write.error("")) is expected


def test_machines_that_may_be_cut_off_are_believed_only_once_all_were_tried_and_busy_ones_never() -> None:
    for cause, has_tried_all in itertools.product(["RANGE_DOWN", "MAY_BE_CUT_OFF", "BUSY"], [False, True]):
        read = Setbacks(writes=False)
        for _ in range(5):
            read.note(Failure(code=UNAVAILABLE.code, refused=True, cause=cause), has_tried_all=has_tried_all)
        assert read.is_hopeless == (cause == "RANGE_DOWN" or (cause == "MAY_BE_CUT_OFF" and has_tried_all))


def test_a_machine_that_is_too_old_for_a_request_does_not_speak_for_the_others() -> None:
    for words in ["the operation is none that this machine knows", "the cluster is still in format 7"]:
        too_new = Failure(code=StatusCode.INVALID_ARGUMENT.value[0], message=f"invalid: {words}", refused=True)
        among_many, alone, in_outage = (Setbacks(writes=True) for _ in range(3))
        for _ in range(3):
            assert not among_many.is_hopeless
            among_many.note(too_new)
        alone.note(too_new, has_tried_all=True)
        assert all(each.is_hopeless and isinstance(each.error(""), Invalid) for each in [among_many, alone])
        in_outage.note(UNAVAILABLE)
        in_outage.note(too_new, has_tried_all=True)
        assert type(in_outage.error("")) is Refused
