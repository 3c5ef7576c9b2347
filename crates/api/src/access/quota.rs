//! What a member, and each of its credentials, may add to the permanent log and spend of the CPU.
//!
//! | Quota | Counts | Held by |
//! |---|---|---|
//! | Volume | Executed transactions, through whichever validator they entered, and one answer to each reservation | The payer's member |
//! | Disk share | The same over about a day and not evicted, against the free space of this node's disk | The payer's member |
//! | | Also the stored transactions that consumed no claim or have a frozen signer, as if every validator had as many as this one | The submitting member |
//! | Copies | Duplicates stored by this validator, and transactions whose sequence another one consumed after their screening | The submitting member |
//! | Failures | Transactions stored by this validator that were expected to fail, or count neither as volume nor as copies | The submitting credential and its member |
//! | Invalid signatures | Those that this validator found | The submitting credential and its member |

use std::{sync::Arc, time::Duration};

use parking_lot::{Mutex, RwLock};
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_proto::{Refusal, RefusalCause};
use vatrena_types::{Genesis, MAX_VALIDATORS, Role, ValidatorIndex};

use crate::refusals::refuse_over_quota;

/// A transaction counts as at least this, for its entries in the indexes and the state.
const MIN_TRANSACTION_BYTES: u64 = 512;
/// A member's failed transactions over all validators. Each validator allows an equal part.
const NETWORK_FAILURE_BYTES_PER_SECOND: u64 = 2 << 20;
/// Covers the duplicates that clients send when the validator with their payments in flight fails.
const FAILURE_BURST_BYTES: u64 = 32 << 20;
/// A settled transaction earns this fraction of its size for failures.
const SETTLED_CREDIT_DIVISOR: u64 = 8;
/// An invalid signature fails a whole batch verification, and costs about 1 ms to isolate.
const INVALID_SIGNATURES_PER_SECOND: u64 = 500;
/// Per credential. A transaction that is exempt from the quotas is verified even if they are exhausted.
const FORGED_EXEMPTION_LIMIT: RateLimit = RateLimit::per_second(10, 100);
/// Counts the bytes that consumed no claim this many times against a transaction that is expected to
/// consume none, so that such transactions leave a part of the disk share to the member's payments.
const UNCONSUMED_WEIGHT: f64 = 2.0;
/// Execution catches up in bursts after a stall.
const VOLUME_BURST_DURATION: Duration = Duration::from_secs(10);
/// The time constant with which a member's use of the disk is forgotten.
const DISK_USAGE_LIFETIME: Duration = Duration::from_secs(24 * 3_600);

/// The part of a [`SubmitterQuota`] that refuses a transaction.
pub(crate) enum Exhaustion {
    Failures { is_failure_expected: bool },
    InvalidSignatures,
}

impl Exhaustion {
    /// An expected failure has a cause of its own, since a client that took it for overload would
    /// hold back the payments that can settle.
    pub fn create_refusal(self, holder: &str) -> Refusal {
        let subject = match self {
            Self::Failures { .. } => "transactions that do not settle",
            Self::InvalidSignatures => "invalid signatures",
        };
        let mut refusal =
            refuse_over_quota(format!("the {holder} has exhausted its quota of {subject}"));
        if matches!(
            self,
            Self::Failures {
                is_failure_expected: true
            }
        ) {
            refusal.set_cause(RefusalCause::ExpectedRejection);
        }
        refusal
    }
}

/// The failure and signature quotas of a member or a credential.
pub(crate) struct SubmitterQuota(Mutex<SubmitterLimiters>);

struct SubmitterLimiters {
    failures: RateLimiter,
    invalid_signatures: RateLimiter,
    forged_exemptions: RateLimiter,
}

impl SubmitterLimiters {
    fn find_signature_exhaustion(&self, now: Duration) -> Option<Exhaustion> {
        (!self.invalid_signatures.has_tokens(now)).then_some(Exhaustion::InvalidSignatures)
    }
}

impl SubmitterQuota {
    pub fn create_for_member(validator_count: usize) -> Self {
        Self::create_share(validator_count, 1)
    }

    /// Half of the member's, so that one faulty system leaves some to the member's others.
    pub fn create_for_credential(validator_count: usize) -> Self {
        Self::create_share(validator_count, 2)
    }

    fn create_share(validator_count: usize, divisor: u64) -> Self {
        let create_limiter = |rate: u64, burst: u64| {
            RateLimiter::new(RateLimit::per_second(rate / divisor, burst / divisor))
        };
        let failure_rate = NETWORK_FAILURE_BYTES_PER_SECOND / validator_count as u64;
        Self(Mutex::new(SubmitterLimiters {
            failures: create_limiter(failure_rate, FAILURE_BURST_BYTES),
            invalid_signatures: create_limiter(
                INVALID_SIGNATURES_PER_SECOND,
                2 * INVALID_SIGNATURES_PER_SECOND,
            ),
            forged_exemptions: RateLimiter::new(FORGED_EXEMPTION_LIMIT),
        }))
    }

    /// Returns what is exhausted, if anything is. A transaction that is expected to fail may use
    /// only half of the burst, so that such transactions never block those that can settle.
    pub fn find_exhaustion(&self, now: Duration, is_failure_expected: bool) -> Option<Exhaustion> {
        let limiters = self.0.lock();
        let reserved_bytes = match is_failure_expected {
            true => limiters.failures.get_limit().get_burst_tokens() / 2,
            false => 0,
        };
        if limiters.failures.get_available_tokens(now) <= reserved_bytes {
            Some(Exhaustion::Failures {
                is_failure_expected,
            })
        } else {
            limiters.find_signature_exhaustion(now)
        }
    }

    pub fn find_signature_exhaustion(&self, now: Duration) -> Option<Exhaustion> {
        self.0.lock().find_signature_exhaustion(now)
    }

    /// Returns false if `charge` only adds to a debt.
    pub fn apply_charge(&self, now: Duration, charge: Charge) -> bool {
        let limiters = &mut *self.0.lock();
        let consume_tokens = |limiter: &mut RateLimiter, token_count| {
            let has_tokens = limiter.has_tokens(now);
            limiter.consume_tokens(now, token_count);
            has_tokens
        };
        let refund_bytes = match charge {
            Charge::Failure(size) => {
                return consume_tokens(&mut limiters.failures, count_bytes(size));
            }
            Charge::InvalidSignature => return consume_tokens(&mut limiters.invalid_signatures, 1),
            Charge::FailureRefund(size) => count_bytes(size),
            Charge::SettledCredit(size) => count_bytes(size) / SETTLED_CREDIT_DIVISOR,
        };
        limiters.failures.refund_tokens(now, refund_bytes);
        true
    }

    /// Returns the result of `verify`, or false if the quota of forged exempt transactions is exhausted.
    pub fn verify_exemption(&self, now: Duration, verify: impl FnOnce() -> bool) -> bool {
        if !self.0.lock().forged_exemptions.try_consume_tokens(now, 1) {
            return false;
        }
        let is_valid = verify();
        if is_valid {
            self.0.lock().forged_exemptions.refund_tokens(now, 1);
        }
        is_valid
    }

    /// Whether the state equals that of a new quota, so that it may be dropped.
    pub fn is_unused(&self, now: Duration) -> bool {
        let limiters = self.0.lock();
        limiters.failures.is_full(now)
            && limiters.invalid_signatures.is_full(now)
            && limiters.forged_exemptions.is_full(now)
    }
}

fn count_bytes(size_bytes: usize) -> u64 {
    (size_bytes as u64).max(MIN_TRANSACTION_BYTES)
}

/// A change to a [`SubmitterQuota`], with the size of the transaction in bytes.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Charge {
    Failure(usize),
    /// Undoes a `Failure` that was charged in advance.
    FailureRefund(usize),
    SettledCredit(usize),
    InvalidSignature,
}

/// Every validator executes the same log, so all of them apply these quotas to the same totals.
/// There is one per member. One more is divided equally among the issuers, so that none exhausts another's.
pub(crate) struct VolumeQuotas {
    genesis: RwLock<Arc<Genesis>>,
    /// For a member without a quota of its own.
    bytes_per_second: u64,
    /// By [`Genesis::get_volume_holder`].
    quotas: Mutex<Vec<VolumeQuota>>,
}

impl VolumeQuotas {
    pub fn new(genesis: Arc<Genesis>, bytes_per_second: u64) -> Self {
        let validator_count = genesis.validators.len() as u64;
        let create_quota = |index| match index < MAX_VALIDATORS {
            true => {
                let mib_s = genesis.get_quota_mib_s(ValidatorIndex::from_usize(index));
                VolumeQuota::new(
                    mib_s.map_or(bytes_per_second, |mib_s| u64::from(mib_s) << 20),
                    1,
                    validator_count,
                )
            }
            false => VolumeQuota::new(
                bytes_per_second,
                genesis.currencies.len() as u64,
                validator_count,
            ),
        };
        Self {
            quotas: Mutex::new(
                (0..genesis.count_volume_holders())
                    .map(create_quota)
                    .collect(),
            ),
            genesis: genesis.into(),
            bytes_per_second,
        }
    }

    /// Applies the quotas of `genesis`, and keeps the usage.
    pub fn enter_epoch(&self, now: Duration, genesis: Arc<Genesis>) {
        let mut next_quotas = Self::new(genesis.clone(), self.bytes_per_second)
            .quotas
            .into_inner()
            .into_iter();
        let mut quotas = self.quotas.lock();
        for (quota, next) in quotas.iter_mut().zip(next_quotas.by_ref()) {
            quota.share_divisor = next.share_divisor;
            quota.limiter.set_limit(now, next.limiter.get_limit());
            quota.copies.set_limit(now, next.copies.get_limit());
        }
        quotas.extend(next_quotas);
        *self.genesis.write() = genesis;
    }

    /// Takes the executed bytes since the process started. History that a node executes while it
    /// catches up is not live, and is not charged.
    pub fn record_totals(&self, now: Duration, totals: &[u64], is_live: bool) {
        for (quota, &total_bytes) in self.quotas.lock().iter_mut().zip(totals) {
            let new_bytes = total_bytes - std::mem::replace(&mut quota.recorded_bytes, total_bytes);
            let new_bytes = if is_live { new_bytes } else { 0 };
            quota.limiter.consume_tokens(now, new_bytes);
            let elapsed = now.saturating_sub(std::mem::replace(&mut quota.recorded_at, now));
            quota.scale_usage((-elapsed.div_duration_f64(DISK_USAGE_LIFETIME)).exp());
            quota.recent_bytes += new_bytes as f64;
        }
    }

    /// Charges a stored transaction that consumed no claim, or whose signer was frozen, to the disk share of
    /// `submitter`. The payer's member cannot prevent such a transaction, and only the validator that admitted it knows who sent it.
    pub fn record_unconsumed(&self, submitter: ValidatorIndex, size_bytes: usize) {
        self.quotas.lock()[submitter].unconsumed_bytes += size_bytes as f64;
    }

    /// Charges a transaction whose claim was consumed after its screening, and returns true, unless
    /// the quota of `submitter` for those is exhausted.
    ///
    /// Any validator can cause that by ordering a copy first, so it is not a failure of the submitter.
    /// The submitter can also cause it, so all validators together allow one further volume quota.
    pub fn try_charge_copy(
        &self,
        now: Duration,
        submitter: ValidatorIndex,
        size_bytes: usize,
    ) -> bool {
        (self.quotas.lock()[submitter].copies).try_consume_tokens(now, count_bytes(size_bytes))
    }

    /// Returns whether half of the burst of [`Self::try_charge_copy`] remains. Expected duplicates may use
    /// the other half, so that they never turn the copies of a failover into failures.
    pub fn has_copy_reserve(&self, now: Duration, submitter: ValidatorIndex) -> bool {
        let copies = &self.quotas.lock()[submitter].copies;
        copies.get_available_tokens(now) > copies.get_limit().get_burst_tokens() / 2
    }

    /// Returns whether `submitter` has no disk share left for a transaction that may consume no claim.
    /// Its own payments count only if `is_expected_unconsumed`; otherwise the payer's member is charged.
    pub fn exceeds_unconsumed_share(
        &self,
        submitter: ValidatorIndex,
        is_expected_unconsumed: bool,
        usable_disk_bytes: u64,
    ) -> bool {
        let quota = &self.quotas.lock()[submitter];
        let unconsumed_bytes = self.estimate_unconsumed_bytes(quota);
        let used_bytes = match is_expected_unconsumed {
            true => quota.recent_bytes + UNCONSUMED_WEIGHT * unconsumed_bytes,
            false => unconsumed_bytes,
        };
        used_bytes > usable_disk_bytes as f64
    }

    /// Each validator assumes that all others have admitted as much, so their sum is within the share.
    fn estimate_unconsumed_bytes(&self, quota: &VolumeQuota) -> f64 {
        quota.unconsumed_bytes * self.genesis.read().validators.len() as f64
    }

    /// Forgets the usage that evictions have removed from the disk, in equal proportion for all members.
    pub fn limit_disk_usage(&self, local_log_bytes: u64) {
        let mut quotas = self.quotas.lock();
        let total_bytes: f64 = quotas
            .iter()
            .map(|quota| quota.recent_bytes + quota.unconsumed_bytes)
            .sum();
        if total_bytes > local_log_bytes as f64 {
            for quota in quotas.iter_mut() {
                quota.scale_usage(local_log_bytes as f64 / total_bytes);
            }
        }
    }

    /// Returns which quota of the payer's member is exhausted, if one is.
    ///
    /// A member may have recently added as much as `usable_disk_bytes` still is. So it takes about
    /// half of the free space at most, and the others can go on paying.
    ///
    /// A transaction that another bank has prompted may use only half of the burst and of `usable_disk_bytes`,
    /// so that such transactions never block the member's own.
    pub fn find_exhaustion(
        &self,
        now: Duration,
        payer: Role,
        usable_disk_bytes: u64,
        is_prompted: bool,
    ) -> Option<VolumeExhaustion> {
        let (quotas, genesis) = (self.quotas.lock(), self.genesis.read());
        // The ledger has a new issuer shortly before `enter_epoch` is called.
        if let Role::Issuer { currency } = payer {
            genesis.find_currency(currency)?;
        }
        let quota = &quotas[genesis.get_volume_holder(payer)];
        let used_bytes = quota.recent_bytes + self.estimate_unconsumed_bytes(quota);
        let burst_bytes = quota.limiter.get_limit().get_burst_tokens();
        let (share_divisor, reserved_bytes) = match is_prompted {
            true => (2 * quota.share_divisor, burst_bytes / 2),
            false => (quota.share_divisor, 0),
        };
        if used_bytes > (usable_disk_bytes / share_divisor) as f64 {
            Some(VolumeExhaustion::DiskShare)
        } else {
            (quota.limiter.get_available_tokens(now) <= reserved_bytes)
                .then_some(VolumeExhaustion::Rate)
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum VolumeExhaustion {
    Rate,
    DiskShare,
}

struct VolumeQuota {
    /// The rate and the disk share are those of a member, divided by this.
    share_divisor: u64,
    limiter: RateLimiter,
    recorded_bytes: u64,
    recorded_at: Duration,
    /// The executed bytes, each weighted down by its age.
    recent_bytes: f64,
    /// Likewise the bytes that the member submitted to this validator, and that consumed no claim.
    unconsumed_bytes: f64,
    copies: RateLimiter,
}

impl VolumeQuota {
    fn new(member_bytes_per_second: u64, share_divisor: u64, validator_count: u64) -> Self {
        let bytes_per_second = member_bytes_per_second.div_ceil(share_divisor);
        let limit = RateLimit::with_burst_duration(bytes_per_second, VOLUME_BURST_DURATION);
        Self {
            share_divisor,
            limiter: RateLimiter::new(limit),
            recorded_bytes: 0,
            recorded_at: Duration::ZERO,
            recent_bytes: 0.0,
            unconsumed_bytes: 0.0,
            copies: RateLimiter::new(RateLimit::per_second(
                bytes_per_second.div_ceil(validator_count),
                FAILURE_BURST_BYTES,
            )),
        }
    }

    fn scale_usage(&mut self, factor: f64) {
        self.recent_bytes *= factor;
        self.unconsumed_bytes *= factor;
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::{
        Currency,
        testing::{TestNetwork, get_euro},
    };

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn create_genesis(member_count: usize) -> Genesis {
        TestNetwork::new(member_count).genesis
    }

    fn list_totals(member_bytes: u64, issuer_bytes: &[u64]) -> Vec<u64> {
        [&[member_bytes][..], &[0; MAX_VALIDATORS - 1], issuer_bytes].concat()
    }

    #[test]
    fn an_issuer_exhausts_only_its_own_part_of_the_issuers_quota() {
        let mut genesis = create_genesis(1);
        genesis.currencies.push(Currency {
            code: "USD".parse().unwrap(),
            ..genesis.currencies[0].clone()
        });
        let issuers = [0, 1].map(|index| Role::Issuer {
            currency: genesis.currencies[index].code,
        });
        let quotas = VolumeQuotas::new(genesis.into(), 1_000);
        quotas.record_totals(SECOND, &list_totals(0, &[6_000, 100]), true);
        for (usable_bytes, expected) in [
            (12_000, VolumeExhaustion::Rate),
            (11_999, VolumeExhaustion::DiskShare),
        ] {
            let exhaustions =
                issuers.map(|issuer| quotas.find_exhaustion(SECOND, issuer, usable_bytes, false));
            assert_eq!(exhaustions, [Some(expected), None]);
        }
    }

    #[test]
    fn expected_failures_are_limited_before_other_transactions() {
        let quota = SubmitterQuota::create_for_member(64);
        let count_admitted = |now, is_failure_expected| {
            let admit_one = || {
                let is_admitted = quota.find_exhaustion(now, is_failure_expected).is_none();
                is_admitted.then(|| quota.apply_charge(now, Charge::Failure(200)))
            };
            std::iter::from_fn(admit_one).count()
        };
        assert_eq!(count_admitted(SECOND, true), 32_768);
        assert_eq!(count_admitted(2 * SECOND, true), 64);
        assert_eq!(count_admitted(2 * SECOND, false), 32_768);
        (0..80).for_each(|_| _ = quota.apply_charge(2 * SECOND, Charge::SettledCredit(512)));
        assert_eq!(count_admitted(2 * SECOND, false), 10);
    }

    #[test]
    fn volume_is_limited_to_the_rate_and_ignores_history() {
        let quotas = VolumeQuotas::new(create_genesis(1).into(), 1_000);
        let (member, issuer) = (
            Role::Member {
                member: ValidatorIndex(0),
            },
            Role::Issuer {
                currency: get_euro(),
            },
        );
        for (time_s, total_bytes, is_live, is_exhausted) in [
            (1, 1_000_000, false, false),
            (1, 1_009_000, true, false),
            (1, 1_012_000, true, true),
            (3, 1_012_000, true, true),
            (4, 1_012_000, true, false),
        ] {
            quotas.record_totals(time_s * SECOND, &[total_bytes, 0], is_live);
            let find_exhaustion =
                |payer| quotas.find_exhaustion(time_s * SECOND, payer, u64::MAX, false);
            assert_eq!(find_exhaustion(member).is_some(), is_exhausted);
            assert_eq!(find_exhaustion(issuer), None);
        }
        quotas.record_totals(4 * SECOND, &list_totals(1_012_000, &[20_000]), true);
        assert_eq!(
            quotas.find_exhaustion(4 * SECOND, issuer, u64::MAX, false),
            Some(VolumeExhaustion::Rate)
        );
    }

    #[test]
    fn prompted_transactions_leave_a_part_of_each_quota_to_the_members_own() {
        let quotas = VolumeQuotas::new(create_genesis(1).into(), 1_000);
        let member = ValidatorIndex(0);
        let list_exhaustions = |now, usable_bytes| {
            [true, false].map(|is_prompted| {
                quotas.find_exhaustion(now, Role::Member { member }, usable_bytes, is_prompted)
            })
        };
        quotas.record_totals(SECOND, &[6_000], true);
        let expected = [Some(VolumeExhaustion::Rate), None];
        assert_eq!(list_exhaustions(SECOND, u64::MAX), expected);
        assert_eq!(list_exhaustions(3 * SECOND, 12_000), [None, None]);
        let expected = [Some(VolumeExhaustion::DiskShare), None];
        assert_eq!(list_exhaustions(3 * SECOND, 11_000), expected);
    }

    #[test]
    fn copies_are_limited_to_an_equal_part_of_the_volume_quota() {
        let quotas = VolumeQuotas::new(create_genesis(4).into(), 4 << 20);
        let count_copies = |now, member| {
            let charge_copy = || quotas.try_charge_copy(now, ValidatorIndex(member), 1 << 10);
            std::iter::from_fn(|| charge_copy().then_some(())).count()
        };
        assert_eq!(count_copies(SECOND, 0), 32 << 10);
        assert_eq!(count_copies(2 * SECOND, 0), 1 << 10);
        assert_eq!(count_copies(2 * SECOND, 1), 32 << 10);
    }

    /// Each of four validators stores as much as this one.
    #[test]
    fn unconsumed_transactions_and_payments_together_take_half_of_the_free_space() {
        let quotas = VolumeQuotas::new(create_genesis(4).into(), 1 << 20);
        let ([heavy, light], mut usable_bytes) = ([0, 1].map(ValidatorIndex), 120_000);
        while !quotas.exceeds_unconsumed_share(heavy, true, usable_bytes) {
            quotas.record_unconsumed(heavy, 100);
            usable_bytes -= 4 * 100;
        }
        assert_eq!(usable_bytes, 79_600);
        assert!(!quotas.exceeds_unconsumed_share(heavy, false, usable_bytes));
        let (payer, mut paid_bytes) = (Role::Member { member: heavy }, 0);
        while (quotas.find_exhaustion(Duration::ZERO, payer, usable_bytes, false)).is_none() {
            (paid_bytes, usable_bytes) = (paid_bytes + 100, usable_bytes - 100);
            quotas.record_totals(Duration::ZERO, &[paid_bytes], true);
        }
        assert_eq!(usable_bytes, 59_900);
        assert!(!quotas.exceeds_unconsumed_share(light, true, usable_bytes));
        quotas.limit_disk_usage(1_000);
        assert!(!quotas.exceeds_unconsumed_share(heavy, true, usable_bytes));
    }

    #[test]
    fn evicted_bytes_do_not_count() {
        let quotas = VolumeQuotas::new(create_genesis(2).into(), 1 << 20);
        let list_exhaustions = |usable_bytes| {
            [0, 1].map(|index| {
                let member = ValidatorIndex(index);
                let exhaustion =
                    quotas.find_exhaustion(SECOND, Role::Member { member }, usable_bytes, false);
                exhaustion.is_some()
            })
        };
        quotas.record_totals(SECOND, &[9_000, 1_000, 0], true);
        quotas.limit_disk_usage(50_000);
        assert_eq!(list_exhaustions(8_999), [true, false]);
        assert_eq!(list_exhaustions(9_000), [false, false]);
        quotas.limit_disk_usage(1_000);
        assert_eq!(list_exhaustions(901), [false, false]);
        assert_eq!(list_exhaustions(899), [true, false]);
    }

    #[test]
    fn one_member_takes_half_of_the_free_space_and_its_usage_is_forgotten() {
        let quotas = VolumeQuotas::new(create_genesis(2).into(), 1_000);
        let [heavy, light] = [0, 1].map(|member| Role::Member {
            member: ValidatorIndex(member),
        });
        let (mut now, mut used_bytes) = (SECOND, 0);
        while quotas
            .find_exhaustion(now, heavy, 100_000 - used_bytes, false)
            .is_none()
        {
            (now, used_bytes) = (now + SECOND, used_bytes + 1_000);
            quotas.record_totals(now, &[used_bytes, 100, 0], true);
        }
        assert_eq!(used_bytes, 51_000);
        assert_eq!(
            quotas.find_exhaustion(now, heavy, 49_000, false),
            Some(VolumeExhaustion::DiskShare)
        );
        assert_eq!(quotas.find_exhaustion(now, light, 49_000, false), None);
        now += DISK_USAGE_LIFETIME;
        quotas.record_totals(now, &[used_bytes, 100, 0], true);
        assert_eq!(quotas.find_exhaustion(now, heavy, 49_000, false), None);
    }
}
