//! Salts the digests in the source of a CSV row, which the payee's member reads.
//!
//! An unsalted digest confirms guesses of the other rows. Every rerun needs the same salt, on any machine and
//! with any key, so it is the remittance of a reservation that only the payer's member can read. No id depends
//! on it: a run without the salt withholds the paid rows. Each payer has its own, since the customer of a suspended
//! member can read only its own reservations.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_client::ReadError;
use vatrena_types::{
    AccountId, Claim, Operation, PaymentDetails, PaymentId, Reference, ValidatorIndex, encode,
};

use super::first_outcomes::find_by_sequence;
use super::identity::{BATCH_KIND, derive_reference, iter_payments, submit_reservation};
use super::payment::{Entry, SOURCE_ATTRIBUTE, Status};
use super::plan::{MAX_READS_IN_FLIGHT, Plan, get_payer_key};
use super::withholding::{get_today, has_used_reference};
use crate::output::warn_on_error;
use crate::session::{Instruction, Session};

/// Each of `unsalted_sources`, with each of `salts` and with none. A file has up to 256 sources and each payer has
/// its own salt, so the combinations are derived on demand.
#[derive(Debug, Clone, Default)]
pub struct EarlierSources {
    pub unsalted_sources: Arc<[String]>,
    salts: Arc<[Vec<u8>]>,
}

impl EarlierSources {
    pub fn iter_sources(&self) -> impl Iterator<Item = Cow<'_, str>> {
        self.unsalted_sources.iter().flat_map(|source| {
            (self.salts.iter())
                .map(|salt| Cow::from(derive_salted_source(source, salt)))
                .chain([Cow::from(source)])
        })
    }
}

pub struct SourceSalts {
    /// The source of this run, and then those that earlier runs may have had.
    unsalted_sources: Vec<String>,
    /// The first salt of a payer is that of its unsent rows.
    salts: HashMap<AccountId, Vec<Vec<u8>>>,
}

impl SourceSalts {
    /// Applies the salts of earlier runs to `entries`, the rows of a CSV file. Returns `None` if none of their
    /// sources has a digest of the file's content.
    pub async fn load_salts(
        session: &Session,
        entries: &mut [Entry],
    ) -> Result<Option<Self>, ReadError> {
        let sources = (iter_payments(entries).next())
            .map(|payment| Vec::from_iter(payment.iter_sources().map(Cow::into_owned)))
            .filter(|sources| sources.iter().any(|source| has_content_digest(source)));
        let Some(unsalted_sources) = sources else {
            return Ok(None);
        };
        let mut result = Self {
            unsalted_sources,
            salts: HashMap::new(),
        };
        let load_salt = async |(payer, member)| {
            let id = PaymentId::Reference(result.derive_salt_reference(payer));
            match (session.look_up_claim(Claim::Payment { member, id }, None)).await {
                Ok(settled) => Ok(settled.map(|settled| {
                    (
                        payer,
                        vec![settled.receipt.transaction.get_remittance().to_vec()],
                    )
                })),
                // The answer to the reservation has the salt too.
                Err(error) if error.is_access_denied() => Ok(None),
                Err(error) => Err(error),
            }
        };
        result.salts = (stream::iter(list_payers(entries, |_| true)).map(load_salt))
            .buffer_unordered(MAX_READS_IN_FLIGHT)
            .try_filter_map(async |salt| Ok(salt))
            .try_collect()
            .await?;
        result.apply_salts(entries);
        Ok(Some(result))
    }

    /// A sequence outlasts the id of its salt. So on a network that forgets ids, this reads the salts of each
    /// withheld row with a sequence from its payer's feed, and classifies the row again.
    pub async fn recover_salts(&mut self, session: &Session, plan: &mut Plan) -> Result<()> {
        let is_withheld = |entry: &Entry| {
            matches!(entry.status, Status::Duplicate(..))
                && (entry.payment.iter()).any(|payment| payment.sequence.is_some())
        };
        let payers = list_payers(&plan.entries, is_withheld);
        if payers.is_empty() || session.genesis.parameters.id_retention_days.is_unlimited() {
            return Ok(());
        }
        for payer in payers.into_keys() {
            let salt_reference = self.derive_salt_reference(payer);
            let result = has_used_reference(session, payer, |reference, transaction| {
                if *reference == salt_reference {
                    (self.salts.entry(payer).or_default())
                        .push(transaction.get_remittance().to_vec());
                }
                // A later run may have reserved another salt.
                false
            });
            // After an error, the rows stay withheld.
            warn_on_error(result.await.map(drop).map_err(Into::into));
        }
        self.apply_salts(&mut plan.entries);
        for entry in plan.entries.iter_mut().filter(|entry| is_withheld(entry)) {
            if let Some(payment) = &entry.payment
                && let Some(sequence) = payment.sequence
                && (plan.payers[&payment.payer].used_sequences).contains_sequence(sequence)
            {
                entry.status = Status::NotSent;
            }
        }
        find_by_sequence(session, plan).await
    }

    /// Reserves a salt for the payer of each unsent row, and applies the one that the ledger has ordered first.
    /// On a network that forgets ids, this renews a lapsed reservation.
    pub async fn reserve_salts(&mut self, session: &Session, plan: &mut Plan) -> Result<()> {
        if !has_content_digest(&self.unsalted_sources[0]) {
            return Ok(());
        }
        let forgets_ids = !session.genesis.parameters.id_retention_days.is_unlimited();
        let mut payers = list_payers(&plan.entries, Entry::is_unsent);
        payers.retain(|payer, _| forgets_ids || !self.salts.contains_key(payer));
        let reserve_salt = async |(payer, member)| {
            let salt = match self.salts.get(&payer) {
                Some(salts) => salts[0].clone(),
                None => format!("salt {:032x}", rand::random::<u128>()).into_bytes(),
            };
            let details = PaymentDetails {
                member,
                business_date: forgets_ids.then(get_today),
                reference: Some(self.derive_salt_reference(payer)),
                ..PaymentDetails::default()
            };
            let instruction = Instruction {
                payer,
                operation: Operation::ReserveId,
                details: Some(&details),
                remittance: &salt,
            };
            let key = get_payer_key(&plan.payers, payer)?;
            let receipt = submit_reservation(session, instruction, 0, key, "file's salt").await?;
            let first_salt = receipt.map(|receipt| receipt.transaction.get_remittance().to_vec());
            anyhow::Ok((payer, first_salt.unwrap_or(salt)))
        };
        let salts: Vec<_> = (stream::iter(payers).map(reserve_salt))
            .buffer_unordered(MAX_READS_IN_FLIGHT)
            .try_collect()
            .await?;
        for (payer, salt) in salts {
            self.salts.entry(payer).or_default().insert(0, salt);
        }
        self.apply_salts(&mut plan.entries);
        Ok(())
    }

    /// Returns the id of the reservation of `payer`. It omits the title and the ignored cells, so that the
    /// sources of files that differ only in those stay comparable.
    fn derive_salt_reference(&self, payer: AccountId) -> Reference {
        let source = self.unsalted_sources[0].as_str();
        let (file_name, _) = source.split_once(' ').unwrap_or((source, ""));
        derive_reference("salt", &encode(&(file_name, payer)))
    }

    fn apply_salts(&self, entries: &mut [Entry]) {
        let unsalted_sources = Arc::<[String]>::from(self.unsalted_sources.as_slice());
        let mut payer_sources = HashMap::new();
        for payment in iter_payments(entries) {
            let Some(salts) = self.salts.get(&payment.payer) else {
                continue;
            };
            let (source, earlier_sources) =
                payer_sources.entry(payment.payer).or_insert_with(|| {
                    let earlier_sources = EarlierSources {
                        unsalted_sources: unsalted_sources.clone(),
                        salts: salts.as_slice().into(),
                    };
                    (
                        derive_salted_source(&unsalted_sources[0], &salts[0]),
                        earlier_sources,
                    )
                });
            payment.earlier_sources = earlier_sources.clone();
            let mut attributes = payment.details.attributes.iter_mut();
            if let Some((_, text)) = attributes.find(|(name, _)| name == SOURCE_ATTRIBUTE) {
                text.clone_from(source);
            }
        }
    }
}

/// Returns the payers of those `entries` that satisfy `predicate`, each with its member.
fn list_payers(
    entries: &[Entry],
    predicate: fn(&Entry) -> bool,
) -> HashMap<AccountId, ValidatorIndex> {
    let payments =
        (entries.iter().filter(|entry| predicate(entry))).flat_map(|entry| &entry.payment);
    (payments.map(|payment| (payment.payer, payment.details.member))).collect()
}

fn has_content_digest(source: &str) -> bool {
    source.split(' ').any(is_content_digest)
}

fn is_content_digest(part: &str) -> bool {
    !part.starts_with(BATCH_KIND)
}

/// Salts each part `KIND-DIGEST` of `source` that covers content. The result is stored on the ledger.
fn derive_salted_source(source: &str, salt: &[u8]) -> String {
    let salt_part = |part: &str| match part.split_once('-') {
        Some((kind, _)) if is_content_digest(part) => {
            derive_reference(kind, &encode(&(salt, part))).to_string()
        }
        _ => part.to_owned(),
    };
    Vec::from_iter(source.split(' ').map(salt_part)).join(" ")
}
