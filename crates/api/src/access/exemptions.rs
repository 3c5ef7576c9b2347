//! The transactions with which a member stops a misbehaving system. A few of them pass each limit, since that
//! system may be the one that exhausts it.

use std::{collections::HashMap, time::Duration};

use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_types::{Digest, Operation, Transaction};

/// Revocations beyond the quotas, which a stolen credential can exhaust. Also each class beyond the admission windows.
const COUNT_LIMIT: RateLimit = RateLimit::per_second(10, 100);
/// Bytes of approvals of changes, freezes and key replacements that a member may send beyond its quotas.
/// A customer can exhaust those through a Byzantine lane, and the member must be able to stop both.
/// The member can use this at every validator, also on a full disk, so the sustained rate is low.
const ADMINISTRATION_LIMIT: RateLimit = RateLimit::per_second(16, 128 << 10);
/// Anyone who has a signed transaction can send copies of it, so a copy is not exempt for this long.
const COPY_INTERVAL: Duration = Duration::from_secs(60);

/// What one member may send beyond one limit.
pub(crate) struct Exemptions {
    revocations: RateLimiter,
    administration: RateLimiter,
    /// Whether `administration` counts bytes instead of transactions.
    counts_bytes: bool,
    /// By transaction id. The limiters bound the number of entries.
    admission_times: HashMap<Digest, Duration>,
}

impl Exemptions {
    pub fn create_for_quotas() -> Self {
        Self {
            administration: RateLimiter::new(ADMINISTRATION_LIMIT),
            counts_bytes: true,
            ..Self::create_for_windows()
        }
    }

    pub fn create_for_windows() -> Self {
        Self {
            revocations: RateLimiter::new(COUNT_LIMIT),
            administration: RateLimiter::new(COUNT_LIMIT),
            counts_bytes: false,
            admission_times: HashMap::new(),
        }
    }

    /// Returns whether `transaction`, whose payer is the member, is exempt. A forgery must not use the allowance,
    /// so `verify_signature` is called before that is charged.
    pub fn admit_transaction(
        &mut self,
        now: Duration,
        transaction: &Transaction,
        verify_signature: impl FnOnce() -> bool,
    ) -> bool {
        let (limiter, token_count) = match transaction.get_body().operation {
            Operation::RevokeCredential { .. } if transaction.get_remittance().is_empty() => {
                (&mut self.revocations, 1)
            }
            Operation::ApproveChange
            | Operation::ApproveExtendedChange
            | Operation::ApproveVersionedChange
            | Operation::SetFrozen { .. }
            | Operation::RotateKey { .. } => match self.counts_bytes {
                true => (
                    &mut self.administration,
                    transaction.get_bytes().len() as u64,
                ),
                false => (&mut self.administration, 1),
            },
            _ => return false,
        };
        let is_recent = |admitted_at: &Duration| now < *admitted_at + COPY_INTERVAL;
        let is_exempt = !(self.admission_times.get(&transaction.get_id())).is_some_and(is_recent)
            && limiter.get_available_tokens(now) >= token_count
            && verify_signature()
            && limiter.try_consume_tokens(now, token_count);
        if is_exempt {
            self.admission_times.retain(|_, time| is_recent(time));
            self.admission_times.insert(transaction.get_id(), now);
        }
        is_exempt
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::{TestNetwork, parse_account};

    use super::*;

    #[test]
    fn exempt_administration_stores_less_than_2_mib_a_day() {
        let (network, mut exemptions) = (TestNetwork::new(1), Exemptions::create_for_quotas());
        let operation = Operation::SetFrozen {
            account: parse_account("alice"),
            is_frozen: true,
        };
        let mut freezes = (0..)
            .map(|sequence| network.sign_operation("member-0", sequence, operation))
            .peekable();
        let mut stored_bytes = 0;
        for now in (0..24 * 3_600).map(Duration::from_secs) {
            while let Some(freeze) =
                freezes.next_if(|freeze| exemptions.admit_transaction(now, freeze, || true))
            {
                stored_bytes += freeze.get_bytes().len();
                assert!(stored_bytes < 2 << 20, "{stored_bytes} bytes are exempt");
            }
        }
        assert!(stored_bytes > 1 << 20, "{stored_bytes} bytes are exempt");
    }
}
