from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class RefusalCause(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    REFUSAL_CAUSE_UNSPECIFIED: _ClassVar[RefusalCause]
    REFUSAL_CAUSE_MALFORMED: _ClassVar[RefusalCause]
    REFUSAL_CAUSE_WRONG_NETWORK: _ClassVar[RefusalCause]
    REFUSAL_CAUSE_INVALID_SIGNATURE: _ClassVar[RefusalCause]
    REFUSAL_CAUSE_OVERLOADED: _ClassVar[RefusalCause]
    REFUSAL_CAUSE_UNAVAILABLE: _ClassVar[RefusalCause]
    REFUSAL_CAUSE_NOT_PERMITTED: _ClassVar[RefusalCause]
    REFUSAL_CAUSE_EXPECTED_REJECTION: _ClassVar[RefusalCause]

class CertificateKind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    CERTIFICATE_KIND_UNSPECIFIED: _ClassVar[CertificateKind]
    CERTIFICATE_KIND_COMMIT: _ClassVar[CertificateKind]
    CERTIFICATE_KIND_RESULT: _ClassVar[CertificateKind]

class LogContent(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    LOG_CONTENT_HEADERS: _ClassVar[LogContent]
    LOG_CONTENT_TRANSACTIONS: _ClassVar[LogContent]
    LOG_CONTENT_OUTCOMES: _ClassVar[LogContent]
    LOG_CONTENT_SETTLEMENTS: _ClassVar[LogContent]
REFUSAL_CAUSE_UNSPECIFIED: RefusalCause
REFUSAL_CAUSE_MALFORMED: RefusalCause
REFUSAL_CAUSE_WRONG_NETWORK: RefusalCause
REFUSAL_CAUSE_INVALID_SIGNATURE: RefusalCause
REFUSAL_CAUSE_OVERLOADED: RefusalCause
REFUSAL_CAUSE_UNAVAILABLE: RefusalCause
REFUSAL_CAUSE_NOT_PERMITTED: RefusalCause
REFUSAL_CAUSE_EXPECTED_REJECTION: RefusalCause
CERTIFICATE_KIND_UNSPECIFIED: CertificateKind
CERTIFICATE_KIND_COMMIT: CertificateKind
CERTIFICATE_KIND_RESULT: CertificateKind
LOG_CONTENT_HEADERS: LogContent
LOG_CONTENT_TRANSACTIONS: LogContent
LOG_CONTENT_OUTCOMES: LogContent
LOG_CONTENT_SETTLEMENTS: LogContent

class SubmitRequest(_message.Message):
    __slots__ = ("tag", "transaction")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    tag: int
    transaction: bytes
    def __init__(self, tag: _Optional[int] = ..., transaction: _Optional[bytes] = ...) -> None: ...

class SubmitResponse(_message.Message):
    __slots__ = ("tag", "refusal", "commit", "settlement", "expected_delay_ms", "non_final_outcome", "unreadable_settlement", "new_epoch")
    TAG_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    SETTLEMENT_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    NON_FINAL_OUTCOME_FIELD_NUMBER: _ClassVar[int]
    UNREADABLE_SETTLEMENT_FIELD_NUMBER: _ClassVar[int]
    NEW_EPOCH_FIELD_NUMBER: _ClassVar[int]
    tag: int
    refusal: Refusal
    commit: Commit
    settlement: Settlement
    expected_delay_ms: int
    non_final_outcome: int
    unreadable_settlement: str
    new_epoch: NewEpoch
    def __init__(self, tag: _Optional[int] = ..., refusal: _Optional[_Union[Refusal, _Mapping]] = ..., commit: _Optional[_Union[Commit, _Mapping]] = ..., settlement: _Optional[_Union[Settlement, _Mapping]] = ..., expected_delay_ms: _Optional[int] = ..., non_final_outcome: _Optional[int] = ..., unreadable_settlement: _Optional[str] = ..., new_epoch: _Optional[_Union[NewEpoch, _Mapping]] = ...) -> None: ...

class NewEpoch(_message.Message):
    __slots__ = ("epoch", "change")
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    CHANGE_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    change: bytes
    def __init__(self, epoch: _Optional[int] = ..., change: _Optional[bytes] = ...) -> None: ...

class SubmitBatchesRequest(_message.Message):
    __slots__ = ("requests",)
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[SubmitRequest]
    def __init__(self, requests: _Optional[_Iterable[_Union[SubmitRequest, _Mapping]]] = ...) -> None: ...

class SubmitBatchesResponse(_message.Message):
    __slots__ = ("responses",)
    RESPONSES_FIELD_NUMBER: _ClassVar[int]
    responses: _containers.RepeatedCompositeFieldContainer[SubmitResponse]
    def __init__(self, responses: _Optional[_Iterable[_Union[SubmitResponse, _Mapping]]] = ...) -> None: ...

class Refusal(_message.Message):
    __slots__ = ("cause", "message", "retry_after_ms")
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    cause: RefusalCause
    message: str
    retry_after_ms: int
    def __init__(self, cause: _Optional[_Union[RefusalCause, str]] = ..., message: _Optional[str] = ..., retry_after_ms: _Optional[int] = ...) -> None: ...

class Commit(_message.Message):
    __slots__ = ("proof", "certificate")
    PROOF_FIELD_NUMBER: _ClassVar[int]
    CERTIFICATE_FIELD_NUMBER: _ClassVar[int]
    proof: bytes
    certificate: bytes
    def __init__(self, proof: _Optional[bytes] = ..., certificate: _Optional[bytes] = ...) -> None: ...

class Settlement(_message.Message):
    __slots__ = ("proof", "certificate", "transaction", "holders", "renewal")
    PROOF_FIELD_NUMBER: _ClassVar[int]
    CERTIFICATE_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    HOLDERS_FIELD_NUMBER: _ClassVar[int]
    RENEWAL_FIELD_NUMBER: _ClassVar[int]
    proof: bytes
    certificate: bytes
    transaction: bytes
    holders: _containers.RepeatedCompositeFieldContainer[Settlement]
    renewal: Settlement
    def __init__(self, proof: _Optional[bytes] = ..., certificate: _Optional[bytes] = ..., transaction: _Optional[bytes] = ..., holders: _Optional[_Iterable[_Union[Settlement, _Mapping]]] = ..., renewal: _Optional[_Union[Settlement, _Mapping]] = ...) -> None: ...

class GetCertificateRequest(_message.Message):
    __slots__ = ("kind", "height")
    KIND_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    kind: CertificateKind
    height: int
    def __init__(self, kind: _Optional[_Union[CertificateKind, str]] = ..., height: _Optional[int] = ...) -> None: ...

class GetCertificateResponse(_message.Message):
    __slots__ = ("certificate",)
    CERTIFICATE_FIELD_NUMBER: _ClassVar[int]
    certificate: bytes
    def __init__(self, certificate: _Optional[bytes] = ...) -> None: ...

class KnownCertificates(_message.Message):
    __slots__ = ("highest_height", "height_mask")
    HIGHEST_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_MASK_FIELD_NUMBER: _ClassVar[int]
    highest_height: int
    height_mask: int
    def __init__(self, highest_height: _Optional[int] = ..., height_mask: _Optional[int] = ...) -> None: ...

class GetSettlementRequest(_message.Message):
    __slots__ = ("payer", "sequence", "minimum_height", "member", "uetr", "reference", "business_date", "known_certificates", "transaction", "transaction_id", "answers_transaction", "namespace", "follow_up", "waits", "nonce")
    PAYER_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    MINIMUM_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    UETR_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    BUSINESS_DATE_FIELD_NUMBER: _ClassVar[int]
    KNOWN_CERTIFICATES_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    ANSWERS_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_UP_FIELD_NUMBER: _ClassVar[int]
    WAITS_FIELD_NUMBER: _ClassVar[int]
    NONCE_FIELD_NUMBER: _ClassVar[int]
    payer: str
    sequence: int
    minimum_height: int
    member: int
    uetr: str
    reference: str
    business_date: int
    known_certificates: KnownCertificates
    transaction: bytes
    transaction_id: bytes
    answers_transaction: bool
    namespace: int
    follow_up: int
    waits: bool
    nonce: bytes
    def __init__(self, payer: _Optional[str] = ..., sequence: _Optional[int] = ..., minimum_height: _Optional[int] = ..., member: _Optional[int] = ..., uetr: _Optional[str] = ..., reference: _Optional[str] = ..., business_date: _Optional[int] = ..., known_certificates: _Optional[_Union[KnownCertificates, _Mapping]] = ..., transaction: _Optional[bytes] = ..., transaction_id: _Optional[bytes] = ..., answers_transaction: _Optional[bool] = ..., namespace: _Optional[int] = ..., follow_up: _Optional[int] = ..., waits: _Optional[bool] = ..., nonce: _Optional[bytes] = ...) -> None: ...

class GetSettlementResponse(_message.Message):
    __slots__ = ("settlement", "absence")
    SETTLEMENT_FIELD_NUMBER: _ClassVar[int]
    ABSENCE_FIELD_NUMBER: _ClassVar[int]
    settlement: Settlement
    absence: Absence
    def __init__(self, settlement: _Optional[_Union[Settlement, _Mapping]] = ..., absence: _Optional[_Union[Absence, _Mapping]] = ...) -> None: ...

class Absence(_message.Message):
    __slots__ = ("height", "timestamp_ms", "signatures")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_MS_FIELD_NUMBER: _ClassVar[int]
    SIGNATURES_FIELD_NUMBER: _ClassVar[int]
    height: int
    timestamp_ms: int
    signatures: bytes
    def __init__(self, height: _Optional[int] = ..., timestamp_ms: _Optional[int] = ..., signatures: _Optional[bytes] = ...) -> None: ...

class GetAccountMembersRequest(_message.Message):
    __slots__ = ("names", "minimum_height")
    NAMES_FIELD_NUMBER: _ClassVar[int]
    MINIMUM_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    names: _containers.RepeatedScalarFieldContainer[str]
    minimum_height: int
    def __init__(self, names: _Optional[_Iterable[str]] = ..., minimum_height: _Optional[int] = ...) -> None: ...

class GetAccountMembersResponse(_message.Message):
    __slots__ = ("members",)
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    members: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, members: _Optional[_Iterable[int]] = ...) -> None: ...

class GetBalanceSampleRequest(_message.Message):
    __slots__ = ("name", "height", "block_hash")
    NAME_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    BLOCK_HASH_FIELD_NUMBER: _ClassVar[int]
    name: str
    height: int
    block_hash: bytes
    def __init__(self, name: _Optional[str] = ..., height: _Optional[int] = ..., block_hash: _Optional[bytes] = ...) -> None: ...

class GetBalanceSampleResponse(_message.Message):
    __slots__ = ("balance",)
    BALANCE_FIELD_NUMBER: _ClassVar[int]
    balance: int
    def __init__(self, balance: _Optional[int] = ...) -> None: ...

class GetAccountRequest(_message.Message):
    __slots__ = ("name", "minimum_height", "known_certificates", "with_sequences", "nonce")
    NAME_FIELD_NUMBER: _ClassVar[int]
    MINIMUM_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    KNOWN_CERTIFICATES_FIELD_NUMBER: _ClassVar[int]
    WITH_SEQUENCES_FIELD_NUMBER: _ClassVar[int]
    NONCE_FIELD_NUMBER: _ClassVar[int]
    name: str
    minimum_height: int
    known_certificates: KnownCertificates
    with_sequences: bool
    nonce: bytes
    def __init__(self, name: _Optional[str] = ..., minimum_height: _Optional[int] = ..., known_certificates: _Optional[_Union[KnownCertificates, _Mapping]] = ..., with_sequences: _Optional[bool] = ..., nonce: _Optional[bytes] = ...) -> None: ...

class GetAccountResponse(_message.Message):
    __slots__ = ("proof", "absence")
    PROOF_FIELD_NUMBER: _ClassVar[int]
    ABSENCE_FIELD_NUMBER: _ClassVar[int]
    proof: bytes
    absence: Absence
    def __init__(self, proof: _Optional[bytes] = ..., absence: _Optional[_Union[Absence, _Mapping]] = ...) -> None: ...

class Cursor(_message.Message):
    __slots__ = ("height", "batch_index", "transaction_index")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    BATCH_INDEX_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_INDEX_FIELD_NUMBER: _ClassVar[int]
    height: int
    batch_index: int
    transaction_index: int
    def __init__(self, height: _Optional[int] = ..., batch_index: _Optional[int] = ..., transaction_index: _Optional[int] = ...) -> None: ...

class GetFeedRequest(_message.Message):
    __slots__ = ("member", "account", "start", "minimum_height", "waits", "max_bytes", "partition_index", "partition_count")
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    MINIMUM_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    WAITS_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    PARTITION_INDEX_FIELD_NUMBER: _ClassVar[int]
    PARTITION_COUNT_FIELD_NUMBER: _ClassVar[int]
    member: int
    account: str
    start: Cursor
    minimum_height: int
    waits: bool
    max_bytes: int
    partition_index: int
    partition_count: int
    def __init__(self, member: _Optional[int] = ..., account: _Optional[str] = ..., start: _Optional[_Union[Cursor, _Mapping]] = ..., minimum_height: _Optional[int] = ..., waits: _Optional[bool] = ..., max_bytes: _Optional[int] = ..., partition_index: _Optional[int] = ..., partition_count: _Optional[int] = ...) -> None: ...

class GetFeedResponse(_message.Message):
    __slots__ = ("entries", "ranges", "shared_proof_bytes")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    SHARED_PROOF_BYTES_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[Settlement]
    ranges: _containers.RepeatedCompositeFieldContainer[FeedRange]
    shared_proof_bytes: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, entries: _Optional[_Iterable[_Union[Settlement, _Mapping]]] = ..., ranges: _Optional[_Iterable[_Union[FeedRange, _Mapping]]] = ..., shared_proof_bytes: _Optional[_Iterable[int]] = ...) -> None: ...

class FeedRange(_message.Message):
    __slots__ = ("end", "height", "timestamp_ms", "signatures")
    END_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_MS_FIELD_NUMBER: _ClassVar[int]
    SIGNATURES_FIELD_NUMBER: _ClassVar[int]
    end: Cursor
    height: int
    timestamp_ms: int
    signatures: bytes
    def __init__(self, end: _Optional[_Union[Cursor, _Mapping]] = ..., height: _Optional[int] = ..., timestamp_ms: _Optional[int] = ..., signatures: _Optional[bytes] = ...) -> None: ...

class GetHeadRequest(_message.Message):
    __slots__ = ("minimum_height", "nonce")
    MINIMUM_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    NONCE_FIELD_NUMBER: _ClassVar[int]
    minimum_height: int
    nonce: bytes
    def __init__(self, minimum_height: _Optional[int] = ..., nonce: _Optional[bytes] = ...) -> None: ...

class GetHeadResponse(_message.Message):
    __slots__ = ("certificate", "block", "head_proof")
    CERTIFICATE_FIELD_NUMBER: _ClassVar[int]
    BLOCK_FIELD_NUMBER: _ClassVar[int]
    HEAD_PROOF_FIELD_NUMBER: _ClassVar[int]
    certificate: bytes
    block: bytes
    head_proof: bytes
    def __init__(self, certificate: _Optional[bytes] = ..., block: _Optional[bytes] = ..., head_proof: _Optional[bytes] = ...) -> None: ...

class ReadLogRequest(_message.Message):
    __slots__ = ("from_height", "content", "stripe_count", "stripe_index", "with_headers")
    FROM_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    STRIPE_COUNT_FIELD_NUMBER: _ClassVar[int]
    STRIPE_INDEX_FIELD_NUMBER: _ClassVar[int]
    WITH_HEADERS_FIELD_NUMBER: _ClassVar[int]
    from_height: int
    content: LogContent
    stripe_count: int
    stripe_index: int
    with_headers: bool
    def __init__(self, from_height: _Optional[int] = ..., content: _Optional[_Union[LogContent, str]] = ..., stripe_count: _Optional[int] = ..., stripe_index: _Optional[int] = ..., with_headers: _Optional[bool] = ...) -> None: ...

class ReadLogResponse(_message.Message):
    __slots__ = ("block", "batch", "outcomes", "settlement", "end_of_settlements", "resolutions")
    BLOCK_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    SETTLEMENT_FIELD_NUMBER: _ClassVar[int]
    END_OF_SETTLEMENTS_FIELD_NUMBER: _ClassVar[int]
    RESOLUTIONS_FIELD_NUMBER: _ClassVar[int]
    block: bytes
    batch: bytes
    outcomes: BlockOutcomes
    settlement: Settlement
    end_of_settlements: EndOfSettlements
    resolutions: bytes
    def __init__(self, block: _Optional[bytes] = ..., batch: _Optional[bytes] = ..., outcomes: _Optional[_Union[BlockOutcomes, _Mapping]] = ..., settlement: _Optional[_Union[Settlement, _Mapping]] = ..., end_of_settlements: _Optional[_Union[EndOfSettlements, _Mapping]] = ..., resolutions: _Optional[bytes] = ...) -> None: ...

class EndOfSettlements(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class BlockOutcomes(_message.Message):
    __slots__ = ("certificate", "outcomes")
    CERTIFICATE_FIELD_NUMBER: _ClassVar[int]
    OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    certificate: bytes
    outcomes: bytes
    def __init__(self, certificate: _Optional[bytes] = ..., outcomes: _Optional[bytes] = ...) -> None: ...

class GetStatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetStatusResponse(_message.Message):
    __slots__ = ("chain_id", "finalized_height", "stored_height", "settled_height", "expected_delay_ms", "refusal", "is_current", "readiness")
    CHAIN_ID_FIELD_NUMBER: _ClassVar[int]
    FINALIZED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    STORED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    SETTLED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    IS_CURRENT_FIELD_NUMBER: _ClassVar[int]
    READINESS_FIELD_NUMBER: _ClassVar[int]
    chain_id: bytes
    finalized_height: int
    stored_height: int
    settled_height: int
    expected_delay_ms: int
    refusal: Refusal
    is_current: bool
    readiness: Readiness
    def __init__(self, chain_id: _Optional[bytes] = ..., finalized_height: _Optional[int] = ..., stored_height: _Optional[int] = ..., settled_height: _Optional[int] = ..., expected_delay_ms: _Optional[int] = ..., refusal: _Optional[_Union[Refusal, _Mapping]] = ..., is_current: _Optional[bool] = ..., readiness: _Optional[_Union[Readiness, _Mapping]] = ...) -> None: ...

class Readiness(_message.Message):
    __slots__ = ("has_complete_log", "has_lost_data", "is_caught_up", "blocking_findings", "lacks_key", "has_blocked_storage", "links", "min_delta_ms", "min_clock_skew_ms", "has_unreadable_blocks", "lacks_disk_space", "release", "protocol_version", "ready_protocol_version")
    HAS_COMPLETE_LOG_FIELD_NUMBER: _ClassVar[int]
    HAS_LOST_DATA_FIELD_NUMBER: _ClassVar[int]
    IS_CAUGHT_UP_FIELD_NUMBER: _ClassVar[int]
    BLOCKING_FINDINGS_FIELD_NUMBER: _ClassVar[int]
    LACKS_KEY_FIELD_NUMBER: _ClassVar[int]
    HAS_BLOCKED_STORAGE_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    MIN_DELTA_MS_FIELD_NUMBER: _ClassVar[int]
    MIN_CLOCK_SKEW_MS_FIELD_NUMBER: _ClassVar[int]
    HAS_UNREADABLE_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    LACKS_DISK_SPACE_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    READY_PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    has_complete_log: bool
    has_lost_data: bool
    is_caught_up: bool
    blocking_findings: _containers.RepeatedScalarFieldContainer[str]
    lacks_key: bool
    has_blocked_storage: bool
    links: _containers.RepeatedCompositeFieldContainer[MemberLink]
    min_delta_ms: int
    min_clock_skew_ms: int
    has_unreadable_blocks: bool
    lacks_disk_space: bool
    release: str
    protocol_version: int
    ready_protocol_version: int
    def __init__(self, has_complete_log: _Optional[bool] = ..., has_lost_data: _Optional[bool] = ..., is_caught_up: _Optional[bool] = ..., blocking_findings: _Optional[_Iterable[str]] = ..., lacks_key: _Optional[bool] = ..., has_blocked_storage: _Optional[bool] = ..., links: _Optional[_Iterable[_Union[MemberLink, _Mapping]]] = ..., min_delta_ms: _Optional[int] = ..., min_clock_skew_ms: _Optional[int] = ..., has_unreadable_blocks: _Optional[bool] = ..., lacks_disk_space: _Optional[bool] = ..., release: _Optional[str] = ..., protocol_version: _Optional[int] = ..., ready_protocol_version: _Optional[int] = ...) -> None: ...

class MemberLink(_message.Message):
    __slots__ = ("member", "lacks_control", "lacks_bulk", "is_late", "delay_ms", "clock_offset_ms")
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    LACKS_CONTROL_FIELD_NUMBER: _ClassVar[int]
    LACKS_BULK_FIELD_NUMBER: _ClassVar[int]
    IS_LATE_FIELD_NUMBER: _ClassVar[int]
    DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    CLOCK_OFFSET_MS_FIELD_NUMBER: _ClassVar[int]
    member: int
    lacks_control: bool
    lacks_bulk: bool
    is_late: bool
    delay_ms: int
    clock_offset_ms: int
    def __init__(self, member: _Optional[int] = ..., lacks_control: _Optional[bool] = ..., lacks_bulk: _Optional[bool] = ..., is_late: _Optional[bool] = ..., delay_ms: _Optional[int] = ..., clock_offset_ms: _Optional[int] = ...) -> None: ...

class GetChangesRequest(_message.Message):
    __slots__ = ("after_epoch",)
    AFTER_EPOCH_FIELD_NUMBER: _ClassVar[int]
    after_epoch: int
    def __init__(self, after_epoch: _Optional[int] = ...) -> None: ...

class GetChangesResponse(_message.Message):
    __slots__ = ("changes", "certificate")
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CERTIFICATE_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedScalarFieldContainer[bytes]
    certificate: bytes
    def __init__(self, changes: _Optional[_Iterable[bytes]] = ..., certificate: _Optional[bytes] = ...) -> None: ...

class OfferChangeRequest(_message.Message):
    __slots__ = ("change",)
    CHANGE_FIELD_NUMBER: _ClassVar[int]
    change: bytes
    def __init__(self, change: _Optional[bytes] = ...) -> None: ...

class OfferChangeResponse(_message.Message):
    __slots__ = ("epoch",)
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    def __init__(self, epoch: _Optional[int] = ...) -> None: ...
