from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Cause(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    UNSAID: _ClassVar[Cause]
    RANGE_DOWN: _ClassVar[Cause]
    MAY_BE_CUT_OFF: _ClassVar[Cause]
    BUSY: _ClassVar[Cause]
UNSAID: Cause
RANGE_DOWN: Cause
MAY_BE_CUT_OFF: Cause
BUSY: Cause

class GetRequest(_message.Message):
    __slots__ = ("key", "receipts")
    KEY_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    receipts: bytes
    def __init__(self, key: _Optional[bytes] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class GetResponse(_message.Message):
    __slots__ = ("value", "revision", "receipt")
    VALUE_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    value: bytes
    revision: int
    receipt: bytes
    def __init__(self, value: _Optional[bytes] = ..., revision: _Optional[int] = ..., receipt: _Optional[bytes] = ...) -> None: ...

class PutRequest(_message.Message):
    __slots__ = ("key", "value", "id", "wants_revision", "deadline", "receipts")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    WANTS_REVISION_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    id: WriteId
    wants_revision: bool
    deadline: Deadline
    receipts: bytes
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., id: _Optional[_Union[WriteId, _Mapping]] = ..., wants_revision: bool = ..., deadline: _Optional[_Union[Deadline, _Mapping]] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class PutResponse(_message.Message):
    __slots__ = ("revision", "receipt")
    REVISION_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    revision: int
    receipt: bytes
    def __init__(self, revision: _Optional[int] = ..., receipt: _Optional[bytes] = ...) -> None: ...

class DeleteRequest(_message.Message):
    __slots__ = ("key", "id", "deadline", "receipts")
    KEY_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    id: WriteId
    deadline: Deadline
    receipts: bytes
    def __init__(self, key: _Optional[bytes] = ..., id: _Optional[_Union[WriteId, _Mapping]] = ..., deadline: _Optional[_Union[Deadline, _Mapping]] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class DeleteResponse(_message.Message):
    __slots__ = ("receipt",)
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    receipt: bytes
    def __init__(self, receipt: _Optional[bytes] = ...) -> None: ...

class Condition(_message.Message):
    __slots__ = ("absent", "revision")
    ABSENT_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    absent: bool
    revision: int
    def __init__(self, absent: bool = ..., revision: _Optional[int] = ...) -> None: ...

class PutIfRequest(_message.Message):
    __slots__ = ("key", "value", "id", "condition", "deadline", "receipts")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    id: WriteId
    condition: Condition
    deadline: Deadline
    receipts: bytes
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., id: _Optional[_Union[WriteId, _Mapping]] = ..., condition: _Optional[_Union[Condition, _Mapping]] = ..., deadline: _Optional[_Union[Deadline, _Mapping]] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class DeleteIfRequest(_message.Message):
    __slots__ = ("key", "id", "condition", "deadline", "receipts")
    KEY_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    id: WriteId
    condition: Condition
    deadline: Deadline
    receipts: bytes
    def __init__(self, key: _Optional[bytes] = ..., id: _Optional[_Union[WriteId, _Mapping]] = ..., condition: _Optional[_Union[Condition, _Mapping]] = ..., deadline: _Optional[_Union[Deadline, _Mapping]] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class PutIfResponse(_message.Message):
    __slots__ = ("written", "revision", "receipt")
    WRITTEN_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    written: bool
    revision: int
    receipt: bytes
    def __init__(self, written: bool = ..., revision: _Optional[int] = ..., receipt: _Optional[bytes] = ...) -> None: ...

class DeleteIfResponse(_message.Message):
    __slots__ = ("written", "receipt")
    WRITTEN_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    written: bool
    receipt: bytes
    def __init__(self, written: bool = ..., receipt: _Optional[bytes] = ...) -> None: ...

class WriteId(_message.Message):
    __slots__ = ("session", "number", "stamp", "settled_below")
    SESSION_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    SETTLED_BELOW_FIELD_NUMBER: _ClassVar[int]
    session: int
    number: int
    stamp: int
    settled_below: int
    def __init__(self, session: _Optional[int] = ..., number: _Optional[int] = ..., stamp: _Optional[int] = ..., settled_below: _Optional[int] = ...) -> None: ...

class Deadline(_message.Message):
    __slots__ = ("not_after", "run", "is_first_attempt")
    NOT_AFTER_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    IS_FIRST_ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    not_after: int
    run: int
    is_first_attempt: bool
    def __init__(self, not_after: _Optional[int] = ..., run: _Optional[int] = ..., is_first_attempt: bool = ...) -> None: ...

class GetStampRequest(_message.Message):
    __slots__ = ("key",)
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    def __init__(self, key: _Optional[bytes] = ...) -> None: ...

class GetStampResponse(_message.Message):
    __slots__ = ("stamp", "run")
    STAMP_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    stamp: int
    run: int
    def __init__(self, stamp: _Optional[int] = ..., run: _Optional[int] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("start", "end", "reverse", "limit", "max_bytes", "receipts")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    reverse: bool
    limit: int
    max_bytes: int
    receipts: bytes
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., reverse: bool = ..., limit: _Optional[int] = ..., max_bytes: _Optional[int] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ("rows", "cursor", "receipt")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    cursor: bytes
    receipt: bytes
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., cursor: _Optional[bytes] = ..., receipt: _Optional[bytes] = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ("key", "value")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ...) -> None: ...

class ChangesRequest(_message.Message):
    __slots__ = ("start", "end", "cursor", "follow", "receipts")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    cursor: bytes
    follow: bool
    receipts: bytes
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., cursor: _Optional[bytes] = ..., follow: bool = ..., receipts: _Optional[bytes] = ...) -> None: ...

class ChangesResponse(_message.Message):
    __slots__ = ("replaced", "rows", "cursor", "held_back", "is_last", "is_opening", "receipts")
    REPLACED_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    HELD_BACK_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FIELD_NUMBER: _ClassVar[int]
    IS_OPENING_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    replaced: _containers.RepeatedCompositeFieldContainer[KeyRange]
    rows: _containers.RepeatedCompositeFieldContainer[ChangedRow]
    cursor: bytes
    held_back: HeldBack
    is_last: bool
    is_opening: bool
    receipts: bytes
    def __init__(self, replaced: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., rows: _Optional[_Iterable[_Union[ChangedRow, _Mapping]]] = ..., cursor: _Optional[bytes] = ..., held_back: _Optional[_Union[HeldBack, _Mapping]] = ..., is_last: bool = ..., is_opening: bool = ..., receipts: _Optional[bytes] = ...) -> None: ...

class KeyRange(_message.Message):
    __slots__ = ("start", "end")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ...) -> None: ...

class ChangedRow(_message.Message):
    __slots__ = ("key", "value", "revision")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    revision: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., revision: _Optional[int] = ...) -> None: ...

class HeldBack(_message.Message):
    __slots__ = ("keys", "reason", "cause")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    keys: KeyRange
    reason: str
    cause: Cause
    def __init__(self, keys: _Optional[_Union[KeyRange, _Mapping]] = ..., reason: _Optional[str] = ..., cause: _Optional[_Union[Cause, str]] = ...) -> None: ...

class Selection(_message.Message):
    __slots__ = ("start", "end", "depots", "since", "until")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    DEPOTS_FIELD_NUMBER: _ClassVar[int]
    SINCE_FIELD_NUMBER: _ClassVar[int]
    UNTIL_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    depots: str
    since: int
    until: int
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., depots: _Optional[str] = ..., since: _Optional[int] = ..., until: _Optional[int] = ...) -> None: ...

class CountRequest(_message.Message):
    __slots__ = ("selection", "by", "receipts")
    class By(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        TOTAL: _ClassVar[CountRequest.By]
        DEPOT: _ClassVar[CountRequest.By]
        HOUR: _ClassVar[CountRequest.By]
    TOTAL: CountRequest.By
    DEPOT: CountRequest.By
    HOUR: CountRequest.By
    SELECTION_FIELD_NUMBER: _ClassVar[int]
    BY_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    selection: Selection
    by: CountRequest.By
    receipts: bytes
    def __init__(self, selection: _Optional[_Union[Selection, _Mapping]] = ..., by: _Optional[_Union[CountRequest.By, str]] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class CountResponse(_message.Message):
    __slots__ = ("counts", "is_opening", "cursor", "receipts")
    COUNTS_FIELD_NUMBER: _ClassVar[int]
    IS_OPENING_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    counts: _containers.RepeatedCompositeFieldContainer[Count]
    is_opening: bool
    cursor: bytes
    receipts: bytes
    def __init__(self, counts: _Optional[_Iterable[_Union[Count, _Mapping]]] = ..., is_opening: bool = ..., cursor: _Optional[bytes] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class Count(_message.Message):
    __slots__ = ("depot", "hour", "records")
    DEPOT_FIELD_NUMBER: _ClassVar[int]
    HOUR_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    depot: int
    hour: int
    records: int
    def __init__(self, depot: _Optional[int] = ..., hour: _Optional[int] = ..., records: _Optional[int] = ...) -> None: ...

class ExportRequest(_message.Message):
    __slots__ = ("selection", "receipts")
    SELECTION_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    selection: Selection
    receipts: bytes
    def __init__(self, selection: _Optional[_Union[Selection, _Mapping]] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class ExportResponse(_message.Message):
    __slots__ = ("rows", "is_opening", "cursor", "receipts")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    IS_OPENING_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    is_opening: bool
    cursor: bytes
    receipts: bytes
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., is_opening: bool = ..., cursor: _Optional[bytes] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class WhereRequest(_message.Message):
    __slots__ = ("parcel", "cursor", "accepts_gap", "max_bytes", "receipts")
    PARCEL_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_GAP_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    parcel: bytes
    cursor: bytes
    accepts_gap: bool
    max_bytes: int
    receipts: bytes
    def __init__(self, parcel: _Optional[bytes] = ..., cursor: _Optional[bytes] = ..., accepts_gap: bool = ..., max_bytes: _Optional[int] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class WhereResponse(_message.Message):
    __slots__ = ("rows", "cursor", "gap", "receipts")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    GAP_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    cursor: bytes
    gap: Gap
    receipts: bytes
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., cursor: _Optional[bytes] = ..., gap: _Optional[_Union[Gap, _Mapping]] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class Gap(_message.Message):
    __slots__ = ("reason", "complete_until")
    REASON_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_UNTIL_FIELD_NUMBER: _ClassVar[int]
    reason: str
    complete_until: int
    def __init__(self, reason: _Optional[str] = ..., complete_until: _Optional[int] = ...) -> None: ...

class BatchRequest(_message.Message):
    __slots__ = ("operations", "deadline", "receipts")
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    deadline: Deadline
    receipts: bytes
    def __init__(self, operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., deadline: _Optional[_Union[Deadline, _Mapping]] = ..., receipts: _Optional[bytes] = ...) -> None: ...

class Operation(_message.Message):
    __slots__ = ("get", "put", "delete", "put_if", "delete_if")
    GET_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    PUT_IF_FIELD_NUMBER: _ClassVar[int]
    DELETE_IF_FIELD_NUMBER: _ClassVar[int]
    get: GetRequest
    put: PutRequest
    delete: DeleteRequest
    put_if: PutIfRequest
    delete_if: DeleteIfRequest
    def __init__(self, get: _Optional[_Union[GetRequest, _Mapping]] = ..., put: _Optional[_Union[PutRequest, _Mapping]] = ..., delete: _Optional[_Union[DeleteRequest, _Mapping]] = ..., put_if: _Optional[_Union[PutIfRequest, _Mapping]] = ..., delete_if: _Optional[_Union[DeleteIfRequest, _Mapping]] = ...) -> None: ...

class BatchResponse(_message.Message):
    __slots__ = ("results",)
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[OperationResult]
    def __init__(self, results: _Optional[_Iterable[_Union[OperationResult, _Mapping]]] = ...) -> None: ...

class OperationResult(_message.Message):
    __slots__ = ("failure", "value", "revision", "written", "receipt")
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    failure: Failure
    value: bytes
    revision: int
    written: bool
    receipt: bytes
    def __init__(self, failure: _Optional[_Union[Failure, _Mapping]] = ..., value: _Optional[bytes] = ..., revision: _Optional[int] = ..., written: bool = ..., receipt: _Optional[bytes] = ...) -> None: ...

class Failure(_message.Message):
    __slots__ = ("code", "message", "refused", "cause")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    code: int
    message: str
    refused: bool
    cause: Cause
    def __init__(self, code: _Optional[int] = ..., message: _Optional[str] = ..., refused: bool = ..., cause: _Optional[_Union[Cause, str]] = ...) -> None: ...
