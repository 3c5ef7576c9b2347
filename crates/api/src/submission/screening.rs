//! Decides from the node's newest state, before signatures are verified, what enters the log.
//!
//! That state may be behind, so no transaction is refused for good on its word. One that is expected
//! to fail is stored all the same, at a cost in quota, and gets its outcome from the ledger.
//!
//! A verdict and its charge depend on the payer's balance and sequences. If the submitter may not read
//! those, both wait for a valid signature; otherwise forged payments would reveal any balance.

use std::time::Duration;

use vatrena_ledger::{AccountState, Ledger, UsedIds};
use vatrena_proto::{Refusal, RefusalCause};
use vatrena_runtime::get_unix_time_ms;
use vatrena_types::{DEFAULT_MAX_ACCOUNTS, IdNamespace, Operation, Outcome, Role, Transaction};

use crate::{
    access::{
        exemptions::Exemptions,
        principal::Principal,
        quota::{Charge, VolumeExhaustion},
    },
    refusals::refuse_over_quota,
    state::{ApiState, session::Ticket},
};

/// The executor waits for the ledger's lock during the forecasts of this many transactions.
const LOCKED_GROUP_SIZE: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Forecast {
    /// An executed transaction has consumed its sequence or one of its ids.
    Replay,
    /// It would consume no claim, or its signer is frozen. Only the submitter is charged for it.
    Unauthorized,
    /// The network has no directory, so the ledger would let the member's state grow without bound.
    OverDefaultLimit,
    /// See [`Ledger::is_unprotected_credit`].
    UnprotectedCredit,
    /// Its UUID is used in another encoding or field, and protocol version 2 would pay it again.
    UnprotectedUuid,
    /// It has expired and may renew its ids, and another member than their owner submits it.
    ForeignRenewal,
    /// It has a used id and no own receipt. It counts as a copy, or as a failure if those are scarce.
    Duplicate { payer: Role },
    /// A duplicate that makes its ids last longer, which only its execution can do. It counts as a copy.
    Renewal { payer: Role },
    Authorized {
        payer: Role,
        is_failure_expected: bool,
    },
}

impl Forecast {
    fn is_failure_expected(self) -> bool {
        !matches!(
            self,
            Self::Authorized {
                is_failure_expected: false,
                ..
            } | Self::Renewal { .. }
        )
    }
}

pub(crate) enum Verdict {
    Store,
    AnswerFromLog,
    Refuse(Refusal),
    /// Screen it again if its signature is valid.
    Defer,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Signatures {
    Unverified,
    Valid,
}

pub(crate) struct Screener {
    /// By the payer's member.
    exemptions: Vec<Exemptions>,
}

impl Screener {
    pub fn new(member_count: usize) -> Self {
        Self {
            exemptions: Vec::from_iter((0..member_count).map(|_| Exemptions::create_for_quotas())),
        }
    }

    /// Returns one verdict per entry, and charges the expected failures that it admits.
    pub fn screen_entries(
        &mut self,
        api: &ApiState,
        entries: &mut [(Transaction, Ticket)],
        signatures: Signatures,
    ) -> Vec<Verdict> {
        let is_unverified = signatures == Signatures::Unverified;
        let mut verdicts = Vec::with_capacity(entries.len());
        for group in entries.chunks_mut(LOCKED_GROUP_SIZE) {
            let (now, now_ms) = (api.principals.get_time(), get_unix_time_ms());
            let disk_shortage = api.find_disk_shortage();
            let transactions = group.iter().map(|(transaction, _)| transaction);
            let used_ids = api.settlements.find_known_ids(transactions, now_ms);
            let forecasts: Vec<_> = api.settlements.read_ledger(|ledger| {
                let forecast_entry = |(transaction, ticket): &(Transaction, Ticket)| {
                    let (principal, body) = (&ticket.session.principal, transaction.get_body());
                    let forecast = forecast_outcome(ledger, ticket, transaction, now_ms, &used_ids);
                    (
                        forecast,
                        is_unverified && !principal.can_read_own(ledger, &body.payer),
                    )
                };
                group.iter().map(forecast_entry).collect()
            });
            for ((transaction, ticket), (forecast, is_deferred)) in group.iter_mut().zip(forecasts)
            {
                let principal = &ticket.session.principal;
                let forecast = match forecast {
                    Forecast::Duplicate { payer } => Forecast::Authorized {
                        payer,
                        is_failure_expected: principal
                            .get_charged_member()
                            .is_some_and(|member| !api.volume_quotas.has_copy_reserve(now, member)),
                    },
                    forecast => forecast,
                };
                let refusal = if is_deferred || forecast == Forecast::Replay {
                    principal
                        .find_signature_exhaustion(now)
                        .filter(|_| is_unverified)
                } else {
                    (disk_shortage.as_ref().map(refuse_over_quota))
                        .or_else(|| find_exhaustion(api, principal, transaction, forecast, now))
                };
                verdicts.push(match refusal {
                    Some(refusal)
                        if !self.admit_exemption(
                            principal,
                            (transaction, &mut ticket.is_quota_exempt),
                            forecast,
                            now,
                        ) =>
                    {
                        if refusal.cause() == RefusalCause::ExpectedRejection
                            && !matches!(
                                forecast,
                                Forecast::UnprotectedCredit
                                    | Forecast::UnprotectedUuid
                                    | Forecast::ForeignRenewal
                            )
                        {
                            api.context.metrics.count_failure_quota_refusal();
                        }
                        Verdict::Refuse(refusal)
                    }
                    _ if is_deferred => Verdict::Defer,
                    _ if forecast == Forecast::Replay => Verdict::AnswerFromLog,
                    _ => {
                        if forecast.is_failure_expected() {
                            principal
                                .apply_charge(now, Charge::Failure(transaction.get_bytes().len()));
                            ticket.is_failure_charged = true;
                        }
                        Verdict::Store
                    }
                });
            }
        }
        verdicts
    }

    /// Returns whether a member's transaction is admitted although a quota or the disk refuses it.
    /// `is_exempt` keeps the result for a second screening of the same copy.
    fn admit_exemption(
        &mut self,
        principal: &Principal,
        (transaction, is_exempt): (&Transaction, &mut bool),
        forecast: Forecast,
        now: Duration,
    ) -> bool {
        let Forecast::Authorized {
            payer: Role::Member { member },
            is_failure_expected: false,
        } = forecast
        else {
            return false;
        };
        let verify_signature = || principal.verify_exemption(now, transaction);
        *is_exempt = *is_exempt
            || self.exemptions[member].admit_transaction(now, transaction, verify_signature);
        *is_exempt
    }
}

fn find_exhaustion(
    api: &ApiState,
    principal: &Principal,
    transaction: &Transaction,
    forecast: Forecast,
    now: Duration,
) -> Option<Refusal> {
    if forecast == Forecast::OverDefaultLimit {
        return Some(refuse_over_quota(format!(
            "the payer's member exceeds the default max_accounts of {DEFAULT_MAX_ACCOUNTS} or its sequence ranges; the network needs a directory (vatrena member approve)"
        )));
    }
    let missing_protection = match forecast {
        Forecast::UnprotectedCredit => Some(
            "the credited account has the name of a settlement account, but another member holds it (vatrena change propose --protect-names)",
        ),
        Forecast::UnprotectedUuid => Some(
            "the payment's UUID is already used in another encoding or field, and protocol version 2 would pay it again (vatrena lookup; vatrena change propose --protocol-version 4)",
        ),
        Forecast::ForeignRenewal => Some(
            "the transaction has expired, and only a credential of the payer's member can renew its ids with it (vatrena lookup)",
        ),
        _ => None,
    };
    if let Some(message) = missing_protection {
        let mut refusal = refuse_over_quota(message.to_owned());
        refusal.set_cause(RefusalCause::ExpectedRejection);
        return Some(refusal);
    }
    if matches!(forecast, Forecast::Renewal { .. })
        && (principal.get_charged_member())
            .is_some_and(|member| !api.volume_quotas.has_copy_reserve(now, member))
    {
        return Some(refuse_over_quota(
            "the member exceeds its share of member_quota_mib_s for resendings that renew their ids".to_owned(),
        ));
    }
    let usable_bytes = api.disk_shortage.get_usable_bytes();
    let is_prompted = matches!(
        transaction.get_body().operation,
        Operation::Return { .. } | Operation::RefuseRecall { .. }
    );
    if let Forecast::Authorized { payer, .. } | Forecast::Renewal { payer } = forecast
        && let Some(exhaustion) =
            api.volume_quotas
                .find_exhaustion(now, payer, usable_bytes, is_prompted)
    {
        return Some(refuse_over_quota(match exhaustion {
            _ if is_prompted => "the payer's member exceeds the part of member_quota_mib_s, or of its share of the disk, that returns and refusals of recalls may use".to_owned(),
            VolumeExhaustion::Rate => format!(
                "the payer's member exceeds member_quota_mib_s, which is {}",
                match payer {
                    Role::Customer { member, .. } | Role::Member { member } => api
                        .context
                        .membership
                        .get_value()
                        .genesis
                        .get_quota_mib_s(member),
                    Role::Issuer { .. } => None,
                }
                .map_or(api.context.config.member_quota_mib_s, u64::from)
            ),
            VolumeExhaustion::DiskShare => format!(
                "the payer's member has recently stored more than the {} MiB that remain on the disk",
                usable_bytes >> 20
            ),
        }));
    }
    let is_unauthorized = forecast == Forecast::Unauthorized;
    if let Some(member) = principal.get_charged_member()
        && (api.volume_quotas).exceeds_unconsumed_share(member, is_unauthorized, usable_bytes)
    {
        let mut refusal = refuse_over_quota(format!(
            "the member has exhausted its share of the {} MiB that remain on the disk for transactions that do not settle",
            usable_bytes >> 20
        ));
        if is_unauthorized {
            refusal.set_cause(RefusalCause::ExpectedRejection);
        }
        return Some(refusal);
    }
    principal.find_exhaustion(now, forecast.is_failure_expected())
}

fn forecast_outcome(
    ledger: &Ledger,
    ticket: &Ticket,
    transaction: &Transaction,
    now_ms: u64,
    used_ids: &UsedIds,
) -> Forecast {
    let rules = ledger.get_rules();
    // The payee's bank has these bytes too, and any account can sign a header with another member's ids.
    // So this must not depend on `used_ids`, or the refusal would reveal whether those are used.
    if rules.may_renew_after_expiry(transaction, now_ms)
        && let Some(header) = transaction.get_payment_header()
        // An issuer submits with any member's credential, and its `header.member` is a currency index.
        && header.namespace != IdNamespace::Issuer
        && (ticket.session.principal.get_charged_member())
            .is_some_and(|member| member != header.member)
    {
        return Forecast::ForeignRenewal;
    }
    let authorization = ledger.authorize_transaction(transaction, now_ms, used_ids);
    let is_repetition = match authorization {
        Err(Outcome::SequenceUsed | Outcome::IdUsed) => true,
        Err(Outcome::UnknownPayer | Outcome::WrongMember) => false,
        _ => {
            transaction.is_version_6() && !used_ids.find_used_fields(transaction, &rules).is_empty()
        }
    };
    if let Ok(index) = authorization
        && is_repetition
        && rules.id_window_days.is_some()
        && used_ids.is_renewal(transaction, now_ms)
    {
        let payer = ledger.get_accounts()[index as usize].role;
        return Forecast::Renewal { payer };
    }
    let has_unprotected_uuid = || {
        !rules.has_version_3()
            && transaction.is_version_6()
            && !(used_ids.find_used_fields(transaction, &rules.anticipate_version_3())).is_empty()
    };
    // A forgery takes the same path whether or not its claim is consumed.
    if is_repetition
        && !ticket.is_replay_stored
        && ticket
            .session
            .principal
            .can_learn_outcome(ledger, transaction)
    {
        return Forecast::Replay;
    }
    match authorization {
        Ok(index) if is_repetition => Forecast::Duplicate {
            payer: ledger.get_accounts()[index as usize].role,
        },
        Ok(_) if has_unprotected_uuid() => Forecast::UnprotectedUuid,
        Ok(index) if ledger.exceeds_default_limits(index, transaction) => {
            Forecast::OverDefaultLimit
        }
        Ok(_) if ledger.is_unprotected_credit(transaction) => Forecast::UnprotectedCredit,
        Ok(index) if ledger.get_accounts()[index as usize].status.is_frozen() => {
            Forecast::Unauthorized
        }
        Ok(index) => {
            let payer = &ledger.get_accounts()[index as usize];
            Forecast::Authorized {
                payer: payer.role,
                is_failure_expected: !is_likely_to_settle(ledger, payer, transaction),
            }
        }
        Err(_) => Forecast::Unauthorized,
    }
}

/// Recognizes the usual rejections that no other member can cause.
fn is_likely_to_settle(ledger: &Ledger, payer: &AccountState, transaction: &Transaction) -> bool {
    match transaction.get_body().operation {
        Operation::Pay { payee, amount, .. }
        | Operation::Reserve { payee, amount, .. }
        | Operation::Return { payee, amount, .. } => {
            let funds = payer.get_available_balance() + i128::from(payer.credit_limit);
            (1..=funds).contains(&amount.into()) && ledger.find_account(&payee).is_some()
        }
        Operation::RevokeCredential { serial } => {
            matches!(payer.role, Role::Member { member } if ledger.can_add_revocation(member, serial))
        }
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
    use vatrena_ledger::{IdClaim, MAX_REVOKED_CREDENTIALS};
    use vatrena_proto::{Credential, Grant};
    use vatrena_types::{
        Day, Height, PaymentDetails, PaymentId, ProtocolVersion, Uetr, ValidatorIndex,
        VersionedAction,
        testing::{TestNetwork, derive_key, get_euro, parse_account},
    };

    use super::*;
    use crate::{access::principals::Principals, state::session::Session};

    #[test]
    fn dated_payment_with_the_uuid_of_an_earlier_reference_is_never_new() {
        let (uetr, member) = (Uetr::from_random_bytes([7; 16]), ValidatorIndex(0));
        let mut used_ids = UsedIds::default();
        let reference = PaymentId::Reference(uetr.to_string().parse().unwrap());
        let claim = IdClaim {
            date: Day::MAX,
            is_legacy: true,
        };
        used_ids.add_claim(reference.compute_digest(member), claim);
        for (version, expected) in [
            (ProtocolVersion::PAYMENT_IDS, Forecast::UnprotectedUuid),
            (ProtocolVersion::VERSION_3, Forecast::Replay),
        ] {
            let mut network = TestNetwork::new(1);
            let mut ledger = Ledger::create_genesis(&network.genesis, None).unwrap();
            let opening = Operation::OpenAccount {
                account: parse_account("alice"),
                currency: get_euro(),
                key: derive_key("alice").get_public_key(),
            };
            let opening = network.sign_operation("member-0", 0, opening);
            ledger.execute_transaction(&opening, 1, &mut UsedIds::default());
            let activation = VersionedAction::SetProtocolVersion {
                version,
                min_ready_count: 1,
            };
            network.apply_change(vec![activation.into()], Height(1), 1);
            ledger.set_network(&network.genesis);
            let details = PaymentDetails {
                uetr: Some(uetr),
                business_date: Some(Day(2)),
                ..PaymentDetails::default()
            };
            let payment = network.sign_detailed_payment("alice", "bob", 1, &details);
            let principal = Principals::new(network.genesis.into()).create_anonymous();
            let session = Session::new(0, principal, Arc::default(), Arc::default());
            let ticket = Ticket::new(session.into(), 0, 1);
            let forecast = forecast_outcome(&ledger, &ticket, &payment, 2, &used_ids);
            assert_eq!(forecast, expected);
        }
    }

    /// Returns the forecasts for an expired `Issue` to an account of member 0, under a credential of each member.
    fn forecast_expired_issuance() -> [Forecast; 2] {
        let mut network = TestNetwork::with_payment_ids(2, Some(3));
        let mut ledger = Ledger::create_genesis(&network.genesis, None).unwrap();
        if !ledger.get_rules().has_version_3() {
            let activation = VersionedAction::SetProtocolVersion {
                version: ProtocolVersion::VERSION_3,
                min_ready_count: 2,
            };
            network.apply_change(vec![activation.into()], Height(1), 1);
            ledger.set_network(&network.genesis);
        }
        let (date, now_ms) = (Day(100), Day(101).get_start_ms() + 1);
        let opening = Operation::OpenAccount {
            account: parse_account("alice"),
            currency: get_euro(),
            key: derive_key("alice").get_public_key(),
        };
        let opening = network.sign_operation("member-0", 0, opening);
        ledger.execute_transaction(&opening, 1, &mut UsedIds::default());
        let operation = Operation::Issue {
            account: parse_account("alice"),
            amount: 1,
        };
        let mut body = *network
            .sign_operation("issuer-eur", 0, operation)
            .get_body();
        body.expires_at_ms = date.get_start_ms() + 1;
        let details = PaymentDetails {
            reference: Some("funding-1".parse().unwrap()),
            business_date: Some(date),
            namespace: IdNamespace::Issuer,
            ..PaymentDetails::default()
        };
        let key = derive_key("issuer-eur");
        let issuance = Transaction::sign_with_details(body, Some(&details), &[], &key).unwrap();
        let mut used_ids = UsedIds::default();
        let claim = IdClaim {
            date,
            is_legacy: false,
        };
        used_ids.add_claim(issuance.get_id_digests()[0], claim);
        let principals = Principals::new(network.genesis.into());
        ["member-0", "member-1"].map(|member| {
            let grant = Grant::create_unrestricted(body.chain_id, parse_account(member));
            let text = Credential::issue_pem(grant, &[derive_key(member)]);
            let certificate = CertificateDer::from_pem_slice(text.as_bytes()).unwrap();
            let principal = principals.authenticate_certificate(&certificate).unwrap();
            let session = Session::new(0, principal, Arc::default(), Arc::default());
            let ticket = Ticket::new(session.into(), 0, 1);
            forecast_outcome(&ledger, &ticket, &issuance, now_ms, &used_ids)
        })
    }

    #[test]
    fn expired_resending_of_an_issuer_renews_its_ids_under_any_credential() {
        let payer = Role::Issuer {
            currency: get_euro(),
        };
        assert_eq!(
            forecast_expired_issuance(),
            [Forecast::Renewal { payer }; 2]
        );
    }

    /// A known issue: no credential identifies an issuer. A fix must give the test above one that does.
    #[test]
    #[should_panic(expected = "the account's bank renews the issuer's id")]
    fn bank_of_the_credited_account_cannot_renew_an_issuers_id() {
        let [forecast, _] = forecast_expired_issuance();
        assert!(
            !matches!(forecast, Forecast::Renewal { .. }),
            "the account's bank renews the issuer's id"
        );
    }

    #[test]
    fn revocation_beyond_the_limit_is_expected_to_fail() {
        let network = TestNetwork::new(1);
        let mut ledger = Ledger::create_genesis(&network.genesis, None).unwrap();
        for serial in 0..=MAX_REVOKED_CREDENTIALS as u64 {
            let operation = Operation::RevokeCredential { serial };
            let revocation = network.sign_operation("member-0", serial, operation);
            let (_, member) = ledger.find_account(&parse_account("member-0")).unwrap();
            let is_expected = is_likely_to_settle(&ledger, member, &revocation);
            let execution = ledger.execute_transaction(&revocation, 1, &mut UsedIds::default());
            assert_eq!(
                is_expected,
                execution.outcome == Outcome::Settled,
                "serial {serial}"
            );
        }
    }
}
