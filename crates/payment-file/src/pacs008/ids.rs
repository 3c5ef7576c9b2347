//! Which elements of `PmtId` identify a payment.

use anyhow::{Error, Result, bail};
use vatrena_types::{IdField, PaymentDetails, PaymentId, Reference, Uetr};

use super::short_ids::parse_quoted_reference;
use super::{INSTRUCTION_ID_ATTRIBUTE, TRANSACTION_ID_ATTRIBUTE};
use crate::problems::{
    ReasonCode::{IllegibleId, InvalidFormat},
    Refusals, quote_cell,
};
use crate::row::{normalize_text, parse_reference, parse_uetr};
use crate::xml::Leaves;

/// What senders put in a mandatory identifier that they do not have.
pub(crate) const NOT_PROVIDED: &str = "NOTPROVIDED";

/// For each of [`IdField::ALL`], the path of its element, which is also the attribute that forwards it if it is no id.
pub const ID_ATTRIBUTES: [&str; 3] = [
    "PmtId/UETR",
    TRANSACTION_ID_ATTRIBUTE,
    INSTRUCTION_ID_ATTRIBUTE,
];

/// The identifiers of a transaction, as the file has them.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct TransferIds {
    pub instruction_id: Option<Box<str>>,
    pub end_to_end_id: Option<Box<str>>,
    pub transaction_id: Option<Box<str>>,
    pub uetr: Option<Box<str>>,
}

fn get_provided(id: &Option<Box<str>>) -> Option<&str> {
    id.as_deref()
        .filter(|&id| !id.eq_ignore_ascii_case(NOT_PROVIDED))
}

fn get_element_name(field: IdField) -> &'static str {
    ID_ATTRIBUTES[field as usize].trim_start_matches("PmtId/")
}

impl TransferIds {
    /// Takes the elements of `PmtId`. The details have the valid ones among `id_fields` as their ids.
    pub(super) fn take_ids(
        leaves: &mut Leaves,
        id_fields: &[IdField],
        refusals: &mut Refusals,
    ) -> (Self, PaymentDetails) {
        let is_ambiguous = id_fields
            .iter()
            .any(|&field| leaves.has_conflicting_leaves(ID_ATTRIBUTES[field as usize], &[""]));
        let mut take_id = |path| leaves.take_text(path, refusals).map(Box::from);
        let [uetr, transaction_id, instruction_id] = ID_ATTRIBUTES.map(&mut take_id);
        let ids = Self {
            end_to_end_id: take_id("PmtId/EndToEndId"),
            instruction_id,
            transaction_id,
            uetr,
        };
        // With two values for one id, a rejection under either could contradict a payment under the other.
        let mut details = ids.create_details(if is_ambiguous { &[] } else { id_fields }, refusals);
        // An illegible id may stand for a paid one, so a rejection under the other ids would prove nothing.
        let is_illegible = |&field: &IdField| {
            ids.get_text(field).is_some_and(|text| match field {
                IdField::Uetr => Reference::parse_input(text).is_err(),
                _ => Reference::parse_lookup_input(text).is_err(),
            })
        };
        if id_fields.iter().any(is_illegible) {
            (details.uetr, details.reference, details.instruction_id) = (None, None, None);
        }
        if id_fields.iter().all(|&field| ids.get_text(field).is_none()) {
            let names = Vec::from_iter(id_fields.iter().map(|&field| get_element_name(field)))
                .join(" and no ");
            let message = format_args!(
                "nothing identifies the payment: PmtId has no {names} (see id_fields)"
            );
            refusals.add_refusal(InvalidFormat, message);
        }
        (ids, details)
    }

    /// Returns the `EndToEndId`, unless it is absent or `NOTPROVIDED`.
    pub fn get_end_to_end_id(&self) -> Option<&str> {
        get_provided(&self.end_to_end_id)
    }

    /// Returns the id in `field`.
    pub fn parse_id(&self, field: IdField) -> Result<Option<PaymentId>> {
        let id = self.get_text(field).map(|text| match field {
            IdField::Uetr => parse_uetr(text).map(PaymentId::Uetr),
            _ => parse_quoted_reference(get_element_name(field), text).map(PaymentId::Reference),
        });
        id.transpose().map_err(Error::msg)
    }

    /// Lists the ids under which the ledger may know the payment, the most specific one first. Many banks
    /// repeat an `InstrId`, so it counts only alone.
    pub fn list_lookup_ids(&self) -> Result<Vec<PaymentId>> {
        Ok(
            match [
                self.parse_id(IdField::Uetr)?,
                self.parse_id(IdField::Reference)?,
            ] {
                [None, None] => Vec::from_iter(self.parse_id(IdField::InstructionId)?),
                ids => ids.into_iter().flatten().collect(),
            },
        )
    }

    /// Returns the text in `field`, unless it is absent or `NOTPROVIDED`.
    pub fn get_text(&self, field: IdField) -> Option<&str> {
        get_provided(match field {
            IdField::Uetr => &self.uetr,
            IdField::Reference => &self.transaction_id,
            IdField::InstructionId => &self.instruction_id,
        })
    }

    /// The `EndToEndId` is no id: it is the debtor's, who may give it to several payments.
    fn create_details(&self, id_fields: &[IdField], refusals: &mut Refusals) -> PaymentDetails {
        let mut details = PaymentDetails {
            end_to_end_id: normalize_text(get_provided(&self.end_to_end_id).unwrap_or_default()),
            ..PaymentDetails::default()
        };
        for field in IdField::ALL {
            let Some(text) = self.get_text(field) else {
                continue;
            };
            let mut check_reference = || -> Option<Reference> {
                let reference = Reference::parse_lookup_input(text).ok();
                let code = reference.as_ref().map_or(InvalidFormat, |_| IllegibleId);
                refusals.check_result(code, parse_reference(get_element_name(field), text));
                reference
            };
            match field {
                _ if !id_fields.contains(&field) => {
                    details.attributes.push((
                        ID_ATTRIBUTES[field as usize].to_owned(),
                        normalize_text(text),
                    ));
                }
                IdField::Reference => details.reference = check_reference(),
                IdField::InstructionId => details.instruction_id = check_reference(),
                IdField::Uetr => {
                    details.uetr = refusals.check_result::<Uetr>(InvalidFormat, parse_uetr(text))
                }
            }
        }
        details
    }

    /// Fails if the transaction has ids under both lists of fields, and none under both at once.
    pub fn check_shared_field(&self, first: &[IdField], second: &[IdField]) -> Result<()> {
        let list_present = |fields: &[IdField]| {
            Vec::from_iter(
                fields
                    .iter()
                    .copied()
                    .filter(|&field| self.get_text(field).is_some()),
            )
        };
        let (first, second) = (list_present(first), list_present(second));
        match first.first().zip(second.first()) {
            Some((&own, &other)) if !first.iter().any(|field| second.contains(field)) => bail!(
                "--id-fields identifies a transaction by its {} and the configuration by its {}, so a run with \
                 the option and a run without it would both pay; list a configured field too, or change \
                 id_fields in client.toml; nothing was sent",
                get_element_name(own),
                get_element_name(other)
            ),
            _ => Ok(()),
        }
    }

    /// Fails if it matters whether the `InstrId` is an id. Some banks repeat it, and others rely on it.
    pub(super) fn check_default_fields(&self) -> Result<()> {
        let [uetr, transaction_id, instruction_id] = IdField::ALL.map(|field| self.get_text(field));
        match instruction_id {
            Some(text) if uetr.or(transaction_id).is_some() && instruction_id != transaction_id => {
                bail!(
                    "InstrId {} is not the TxId, and the configuration does not state which of them are ids; add \
                 id_fields = [\"uetr\", \"tx_id\"] to client.toml, with \"instr_id\" too if no two payments of \
                 your bank share an InstrId; nothing was sent",
                    quote_cell(text)
                )
            }
            _ => Ok(()),
        }
    }
}
