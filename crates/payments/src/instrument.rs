//! Keeps a payment that is marked as instant from settling without the answer of the creditor's bank.

use vatrena_payment_file::{self as file, ReasonCode, Refusal, quote_cell};
use vatrena_types::Genesis;

const INSTRUMENT_PREFIX: &str = "PmtTpInf/LclInstrm/";
/// The local instrument of a FedNow credit transfer.
const FEDNOW_INSTRUMENT: &str = "FDNA";
/// The starts of words such as "instalment", "institution" and "instruction".
const ORDINARY_WORD_PREFIXES: [&str; 3] = ["INSTAL", "INSTIT", "INSTRU"];

/// Fails with a deferral if `stated` is an ordinary payment to a bank, although its payment type names an instant one.
pub(crate) fn check_instrument(genesis: &Genesis, stated: &file::Transfer) -> Result<(), Refusal> {
    let is_bank = |payee: &_| genesis.find_settling_member(*payee).is_some();
    let Some(payee) = (stated.payee.filter(is_bank)).filter(|_| stated.instant.is_none()) else {
        return Ok(());
    };
    let attributes = stated
        .details
        .iter()
        .flat_map(|details| &details.attributes);
    let (instruments, others): (Vec<_>, Vec<_>) = attributes
        .filter(|(name, _)| name.starts_with("PmtTpInf/"))
        .partition(|(name, _)| name.starts_with(INSTRUMENT_PREFIX));
    // The instrument of the transaction follows that of the group header, and replaces it.
    let mut fields = instruments.last().into_iter().chain(&others);
    let Some((name, text)) = fields.find(|(name, text)| is_instant_marking(name, text)) else {
        return Ok(());
    };
    let message = match (name.strip_prefix(INSTRUMENT_PREFIX), text.as_str()) {
        (Some("Cd"), "INST") => format!(
            "LclInstrm is INST, so the bank of {payee} must accept the payment; pass --settle-between agents"
        ),
        _ => format!(
            "{name} is {}, but only a payment with <LclInstrm><Cd>INST</Cd></LclInstrm> waits for the bank of \
             {payee}; state that, or remove the element from an ordinary payment",
            quote_cell(text)
        ),
    };
    Err(ReasonCode::TransactionNotSupported.with_message(message))
}

fn is_instant_marking(name: &str, text: &str) -> bool {
    let text = text.to_ascii_uppercase();
    // The external code set has further instant instruments, such as INSTNT01 and INSTTC01.
    let is_instant_code = text.starts_with("INST")
        && (name.strip_prefix(INSTRUMENT_PREFIX) == Some("Cd")
            || !ORDINARY_WORD_PREFIXES
                .iter()
                .any(|prefix| text.starts_with(prefix)));
    let mut words = text.split(|character: char| !character.is_ascii_alphabetic());
    is_instant_code
        || words.any(|word| {
            word.ends_with("INST")
                || word.contains("INSTANT")
                || word.starts_with("INSTNT")
                || word == FEDNOW_INSTRUMENT
        })
}
