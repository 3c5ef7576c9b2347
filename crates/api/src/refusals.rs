//! The refusals of submissions, and the errors of reads.

use std::{fmt::Display, time::Duration};

use tonic::Status;
use vatrena_load_control::OVERLOAD_RETRY_AFTER;
use vatrena_proto::{Refusal, RefusalCause};

const QUOTA_RETRY_AFTER: Duration = Duration::from_millis(250);
const UNAVAILABLE_RETRY_AFTER: Duration = Duration::from_millis(200);

/// Refuses a transaction that no validator can accept.
pub(crate) fn refuse_permanently(cause: RefusalCause, message: impl ToString) -> Refusal {
    Refusal {
        cause: cause.into(),
        message: message.to_string(),
        retry_after_ms: 0,
    }
}

pub(crate) fn refuse_as_overloaded(message: impl ToString) -> Refusal {
    let retry_after_ms = OVERLOAD_RETRY_AFTER.as_millis() as u32;
    Refusal {
        retry_after_ms,
        ..refuse_permanently(RefusalCause::Overloaded, message)
    }
}

pub(crate) fn refuse_over_quota(message: impl ToString) -> Refusal {
    let retry_after_ms = QUOTA_RETRY_AFTER.as_millis() as u32;
    Refusal {
        retry_after_ms,
        ..refuse_as_overloaded(message)
    }
}

pub(crate) fn refuse_as_unavailable(message: impl ToString) -> Refusal {
    let retry_after_ms = UNAVAILABLE_RETRY_AFTER.as_millis() as u32;
    Refusal {
        retry_after_ms,
        ..refuse_permanently(RefusalCause::Unavailable, message)
    }
}

pub(crate) fn to_unavailable(error: impl Display) -> Status {
    Status::unavailable(error.to_string())
}
