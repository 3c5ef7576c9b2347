//! Salts the digests in the source of a CSV row, which the payee's member reads.
//!
//! An unsalted digest confirms guesses of the other rows. Every rerun needs the same salt, on any machine and
//! with any key, so it is the remittance of a reservation that only the payer's member can read. No id depends
//! on it: a run without the salt withholds the paid rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use vatrena_client::ReadError;
use vatrena_types::{
    Claim, Operation, PaymentDetails, PaymentId, Reference, ValidatorIndex, encode,
};

use super::identity::{BATCH_KIND, derive_reference, iter_payments, submit_reservation};
use super::payment::{Entry, SOURCE_ATTRIBUTE, get_attribute};
use super::plan::{Plan, get_payer_key};
use super::withholding::get_today;
use crate::session::{Instruction, Session};

pub struct SourceSalts {
    unsalted_source: Arc<str>,
    /// The id of the reservation. It omits the title and the ignored cells, so that the sources of files that
    /// differ only in those stay comparable.
    reference: Reference,
    salts: BTreeMap<ValidatorIndex, Vec<u8>>,
}

impl SourceSalts {
    /// Applies the salts of earlier runs to `entries`, the rows of a CSV file. Returns `None` if their source has
    /// no digest of the file's content.
    pub async fn load_salts(
        session: &Session,
        entries: &mut [Entry],
    ) -> Result<Option<Self>, ReadError> {
        let source = (iter_payments(entries).next())
            .and_then(|payment| get_attribute(&payment.details, SOURCE_ATTRIBUTE))
            .filter(|source| source.split(' ').any(is_content_digest));
        let Some(source) = source else {
            return Ok(None);
        };
        let (file_name, _) = source.split_once(' ').unwrap_or((source, ""));
        let mut result = Self {
            unsalted_source: source.into(),
            reference: derive_reference("salt", file_name.as_bytes()),
            salts: BTreeMap::new(),
        };
        let members = iter_payments(entries).map(|payment| payment.details.member);
        for member in BTreeSet::from_iter(members) {
            let id = PaymentId::Reference(result.reference.clone());
            match (session.look_up_claim(Claim::Payment { member, id }, None)).await {
                Ok(Some(settled)) => {
                    let salt = settled.receipt.transaction.get_remittance();
                    result.salts.insert(member, salt.to_vec());
                }
                Ok(None) => {}
                // The answer to the reservation has the salt too.
                Err(error) if error.is_access_denied() => {}
                Err(error) => return Err(error),
            }
        }
        result.apply_salts(entries);
        Ok(Some(result))
    }

    /// Reserves a salt at the member of each unsent row, and applies the one that the ledger has ordered first.
    /// On a network that forgets ids, this renews a lapsed reservation.
    pub async fn reserve_salts(&mut self, session: &Session, plan: &mut Plan) -> Result<()> {
        let forgets_ids = !session.genesis.parameters.id_retention_days.is_unlimited();
        let entries = plan.entries.iter().filter(|entry| entry.is_unsent());
        let payers = (entries.flat_map(|entry| &entry.payment))
            .map(|payment| (payment.details.member, payment.payer))
            .filter(|(member, _)| forgets_ids || !self.salts.contains_key(member));
        for (member, payer) in BTreeMap::from_iter(payers) {
            let salt = (self.salts.entry(member))
                .or_insert_with(|| format!("salt {:032x}", rand::random::<u128>()).into_bytes());
            let details = PaymentDetails {
                member,
                business_date: forgets_ids.then(get_today),
                reference: Some(self.reference.clone()),
                ..PaymentDetails::default()
            };
            let instruction = Instruction {
                payer,
                operation: Operation::ReserveId,
                details: Some(&details),
                remittance: salt,
            };
            let key = get_payer_key(&plan.payers, payer)?;
            let first_receipt = submit_reservation(session, instruction, 0, key, "file's salt");
            if let Some(receipt) = first_receipt.await? {
                *salt = receipt.transaction.get_remittance().to_vec();
            }
        }
        self.apply_salts(&mut plan.entries);
        Ok(())
    }

    fn apply_salts(&self, entries: &mut [Entry]) {
        for (&member, salt) in &self.salts {
            let source = derive_salted_source(&self.unsalted_source, salt);
            for payment in iter_payments(entries).filter(|payment| payment.details.member == member)
            {
                payment.unsalted_source = Some(self.unsalted_source.clone());
                let mut attributes = payment.details.attributes.iter_mut();
                if let Some((_, text)) = attributes.find(|(name, _)| name == SOURCE_ATTRIBUTE) {
                    text.clone_from(&source);
                }
            }
        }
    }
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
