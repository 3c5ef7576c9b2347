//! Who a connection is, and what it may see.

use std::{
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tonic::Status;
use vatrena_ledger::Ledger;
use vatrena_proto::{CredentialCertificate, Grant, Refusal, Scope};
use vatrena_runtime::get_unix_time_ms;
use vatrena_types::{
    AccountId, Claim, PublicKey, Role, SettlementReceipt, Transaction, ValidatorIndex,
};

use crate::access::{
    exemptions::Exemptions,
    permits::AssertionPermits,
    quota::{Charge, Exhaustion, SubmitterQuota},
};

/// What all credentials of one member share. Anonymous clients count as one further member.
pub(crate) struct Member {
    /// The index in the genesis file, or [`vatrena_types::MAX_VALIDATORS`].
    pub index: ValidatorIndex,
    pub in_flight_bytes: AtomicUsize,
    /// The credentials that have a transaction in flight.
    pub active_count: AtomicUsize,
    pub absence_permits: AssertionPermits,
    pub feed_permits: AssertionPermits,
    /// For the pages that start in an evicted block, which hold their permits while they wait for the object store.
    pub evicted_feed_permits: AssertionPermits,
    pub head_permits: AssertionPermits,
    pub(super) quota: SubmitterQuota,
    pub(super) window_exemptions: Mutex<Exemptions>,
}

/// One certificate of a credential, or one anonymous connection.
pub(crate) struct Principal {
    /// The same for all certificates of one credential.
    pub id: u64,
    pub member: Arc<Member>,
    pub in_flight_bytes: Arc<AtomicUsize>,
    /// `None` with `anonymous_access`, which has every scope and no quota.
    pub(super) credential: Option<CredentialState>,
    /// Why the credential has ceased to be valid.
    pub(super) denial: SetOnce<String>,
}

pub(super) struct CredentialState {
    pub(super) certificate: CredentialCertificate,
    /// The administrative key under which the signature was last verified.
    pub(super) verified_key: Mutex<PublicKey>,
    pub(super) usage: Arc<CredentialUsage>,
}

/// What all certificates of one credential share. A certificate is self-signed, so its holder can
/// create any number of them for one grant.
pub(super) struct CredentialUsage {
    pub(super) id: u64,
    pub(super) in_flight_bytes: Arc<AtomicUsize>,
    pub(super) quota: SubmitterQuota,
}

impl Principal {
    /// Knows only the revocations that the node has executed; see [`crate::state::ApiState::check_access`].
    pub fn check_validity(&self) -> Result<(), Status> {
        if let Some(grant) = self.get_grant()
            && let Err(reason) = check_expiry(grant, get_unix_time_ms())
        {
            _ = self.denial.set(reason);
        }
        let denial = self.denial.get();
        denial.map_or(Ok(()), |reason| Err(Status::unauthenticated(reason)))
    }

    pub async fn wait_for_denial(&self) -> Status {
        Status::unauthenticated(self.denial.wait().await)
    }

    pub(super) fn get_grant(&self) -> Option<&Grant> {
        Some(self.credential.as_ref()?.certificate.get_grant())
    }

    pub fn has_scope(&self, scope: Scope) -> bool {
        self.get_grant().is_none_or(|grant| grant.has_scope(scope))
    }

    /// Returns the error for a read of `subject` outside the scope. It is the same whether or not
    /// the subject exists.
    pub fn deny_read(&self, subject: impl std::fmt::Display) -> Status {
        let grant = self
            .get_grant()
            .expect("an anonymous client has every scope");
        let scopes: Vec<_> = grant.scopes.iter().map(|scope| scope.as_str()).collect();
        Status::permission_denied(format!(
            "a credential of {} with scope {} cannot read {subject}",
            grant.member,
            scopes.join(",")
        ))
    }

    pub fn owns_account(&self, ledger: &Ledger, name: &AccountId) -> bool {
        let account = ledger.find_account(name);
        account.is_some_and(|(_, account)| match account.role {
            Role::Customer { member, .. } | Role::Member { member } => member == self.member.index,
            Role::Issuer { .. } => false,
        })
    }

    pub fn owns_claim(&self, ledger: &Ledger, claim: &Claim) -> bool {
        match claim {
            Claim::Sequence { payer, .. } => self.owns_account(ledger, payer),
            Claim::Namespaced {
                namespace: vatrena_types::IdNamespace::Issuer,
                ..
            }
            | Claim::FollowUp { .. } => false,
            Claim::Payment { member, .. } | Claim::Namespaced { member, .. } => {
                *member == self.member.index
            }
        }
    }

    pub fn can_read_own(&self, ledger: &Ledger, name: &AccountId) -> bool {
        self.has_scope(Scope::ReadAll)
            || (self.has_scope(Scope::ReadOwn) && self.owns_account(ledger, name))
    }

    /// The members' administrative accounts hold no funds, and the first holds the directory that
    /// every payer needs. Their sequences are not public.
    pub fn can_read_account(
        &self,
        ledger: &Ledger,
        name: &AccountId,
        with_sequences: bool,
    ) -> bool {
        let is_member = || {
            let account = ledger.find_account(name);
            account.is_some_and(|(_, account)| matches!(account.role, Role::Member { .. }))
        };
        self.can_read_own(ledger, name) || (!with_sequences && is_member())
    }

    /// Whether an account that the principal may read signed `transaction`, or is its target. A
    /// failed transaction concerns only its signer.
    pub fn can_read_transaction(
        &self,
        ledger: &Ledger,
        transaction: &Transaction,
        concerns_target: bool,
    ) -> bool {
        let body = transaction.get_body();
        let target = body.operation.get_target();
        let mut names = std::iter::once(&body.payer).chain(target.filter(|_| concerns_target));
        names.any(|name| self.can_read_own(ledger, name))
    }

    /// Whether the principal may learn why `submitted` consumed nothing. Anyone can sign a
    /// transaction in another's name, so otherwise it could probe that account's sequences and ids.
    pub fn can_learn_outcome(&self, ledger: &Ledger, submitted: &Transaction) -> bool {
        let body = submitted.get_body();
        let has_payer_key = || {
            let payer = ledger.find_account(&body.payer);
            payer.is_some_and(|(_, payer)| payer.key == body.key)
        };
        self.can_read_own(ledger, &body.payer) || has_payer_key()
    }

    /// Whether the principal may see `first`, which consumed a claim of `submitted`. An id belongs
    /// to a member, so `first` may have another payer.
    pub fn can_learn_conflict(
        &self,
        ledger: &Ledger,
        submitted: &Transaction,
        first: &SettlementReceipt,
    ) -> bool {
        let payer = &first.transaction.get_body().payer;
        let is_own_conflict = *payer == submitted.get_body().payer;
        self.can_learn_outcome(ledger, submitted)
            && (is_own_conflict || self.can_read_own(ledger, payer))
    }

    /// Returns a refusal if the credential or its member has exhausted a quota.
    pub fn find_exhaustion(&self, now: Duration, is_failure_expected: bool) -> Option<Refusal> {
        self.check_quotas(|quota| quota.find_exhaustion(now, is_failure_expected))
    }

    /// Like [`Self::find_exhaustion`], for a transaction that costs only its verification so far.
    pub fn find_signature_exhaustion(&self, now: Duration) -> Option<Refusal> {
        self.check_quotas(|quota| quota.find_signature_exhaustion(now))
    }

    fn check_quotas(
        &self,
        find_exhaustion: impl Fn(&SubmitterQuota) -> Option<Exhaustion>,
    ) -> Option<Refusal> {
        let credential = self.credential.as_ref()?;
        let quotas = [
            ("credential", &credential.usage.quota),
            ("member", &self.member.quota),
        ];
        quotas
            .into_iter()
            .find_map(|(holder, quota)| Some(find_exhaustion(quota)?.create_refusal(holder)))
    }

    /// A charge that finds the credential's quota exhausted is the credential's debt alone. So work
    /// that was already admitted takes nothing from the member's other credentials.
    pub fn apply_charge(&self, now: Duration, charge: Charge) {
        if let Some(credential) = &self.credential
            && credential.usage.quota.apply_charge(now, charge)
        {
            self.member.quota.apply_charge(now, charge);
        }
    }

    /// Returns the member whose quotas apply to the principal's submissions, unless it is anonymous.
    pub fn get_charged_member(&self) -> Option<ValidatorIndex> {
        self.credential.as_ref().map(|_| self.member.index)
    }

    /// Returns whether `transaction` may exceed the admission windows. It needs the administrative key of the
    /// credential's own member.
    pub fn admit_window_exemption(&self, now: Duration, transaction: &Transaction) -> bool {
        let body = transaction.get_body();
        self.credential.as_ref().is_some_and(|credential| {
            body.payer == credential.certificate.get_grant().member
                && body.key == *credential.verified_key.lock()
                && body.expires_at_ms >= get_unix_time_ms()
                && (self.member.window_exemptions.lock()).admit_transaction(
                    now,
                    transaction,
                    || self.verify_exemption(now, transaction),
                )
        })
    }

    /// Verifies a transaction that is exempt from a quota. Returns false without a verification if the
    /// credential has sent too many forged ones.
    pub fn verify_exemption(&self, now: Duration, transaction: &Transaction) -> bool {
        let verify = || (transaction.verify_signature(transaction.get_body().chain_id)).is_ok();
        match &self.credential {
            Some(credential) => credential.usage.quota.verify_exemption(now, verify),
            None => verify(),
        }
    }
}

pub(super) fn check_expiry(grant: &Grant, now_ms: u64) -> Result<(), String> {
    if now_ms >= grant.expires_at_ms {
        let age_s = (now_ms - grant.expires_at_ms) / 1_000;
        return Err(format!(
            "credential {} of {} expired {age_s} s ago",
            grant.serial, grant.member
        ));
    }
    Ok(())
}
