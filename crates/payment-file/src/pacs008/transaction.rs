//! One `CdtTrfTxInf`. Paths are relative to it, and cover versions 2 to 13 of the message.

use anyhow::{Error, Result};
use jiff::civil::Date;
use vatrena_types::{AccountId, CurrencyCode, Day, IdField, RoutingId};

use super::ids::NOT_PROVIDED;
use super::{SETTLEMENT_DATE_ATTRIBUTE, TransferIds};
use crate::ReadOptions;
use crate::acceptance_time::parse_acceptance_time_ms;
use crate::agents::Agents;
use crate::amount::{AmountError, Decimal, DecimalSeparator};
use crate::dates::{check_is_due, normalize_date};
use crate::problems::ReasonCode::{
    IncorrectBankIdentifier, InvalidAmount, InvalidCreditorAccount, InvalidDebtorAccount,
    InvalidFormat, NotAllowedCurrency,
};
use crate::problems::{ReasonCode, Refusal, Refusals, quote_cell};
use crate::row::{
    InstantTerms, Row, Transfer, describe_invalid_iban, normalize_text, parse_account,
    parse_currency,
};
use crate::xml::{Element, Leaf, Leaves};

/// The group header's `PmtTpInf` is copied into every transaction.
const MAX_PAYMENT_TYPE_BYTES: usize = 1_024;

/// Elements that the creditor's bank needs, and that change nothing about the settlement.
const FORWARDED_ELEMENTS: &[&str] = &[
    "RmtInf",
    "RltdRmtInf",
    "Purp",
    "Dbtr",
    "Cdtr",
    "UltmtDbtr",
    "UltmtCdtr",
    "InitgPty",
    "DbtrAcct/Id/Othr",
    "DbtrAcct/Tp",
    "DbtrAcct/Nm",
    "DbtrAcct/Prxy",
    "CdtrAcct/Id/Othr",
    "CdtrAcct/Tp",
    "CdtrAcct/Nm",
    "CdtrAcct/Prxy",
    "InstdAmt",
    "XchgRate",
    "AgrdRate",
    "ChrgBr",
    "ChrgsInf",
    "InstrForCdtrAgt",
    "InstrForNxtAgt",
    "RgltryRptg",
    "Tax",
    "MndtRltdInf",
    "SplmtryData",
    "PrvsInstgAgt",
    "PrvsInstgAgtAcct",
    "PrvsInstgAgt1",
    "PrvsInstgAgt1Acct",
    "PrvsInstgAgt2",
    "PrvsInstgAgt2Acct",
    "PrvsInstgAgt3",
    "PrvsInstgAgt3Acct",
];

/// Elements about earlier processing, or about priority. A payment settles when it is sent.
const IGNORED_ELEMENTS: &[&str] = &[
    "PmtId/ClrSysRef",
    "SttlmPrty",
    "SttlmTmIndctn",
    "AccptncDtTm",
    "PoolgAdjstmntDt",
    "AddtlDtTm/AccptncDtTm",
    "AddtlDtTm/PoolgAdjstmntDt",
    "PmtSgntr",
];

/// What either the group header or a transaction may state.
pub struct SharedFields {
    settlement_date: Option<String>,
    /// The day of `IntrBkSttlmDt` or, in the group header, else that of `CreDtTm`.
    pub business_date: Option<Day>,
    /// Present if `business_date` is not yet due.
    pub deferral: Option<Refusal>,
    instructing_agent: Vec<RoutingId>,
    instructed_agent: Vec<RoutingId>,
    payment_type: Vec<(String, String)>,
}

impl SharedFields {
    pub fn take_fields(leaves: &mut Leaves, today: Date, refusals: &mut Refusals) -> Result<Self> {
        let date_text = leaves.take_text("IntrBkSttlmDt", refusals);
        let mut refusal = date_text
            .as_ref()
            .and_then(|text| check_is_due("IntrBkSttlmDt", text, today).err());
        let deferral = refusal.take_if(|refusal| refusal.is_deferral());
        refusals.0.extend(refusal);
        let settlement_date = date_text.as_deref().map(normalize_date);
        let mut payment_type = convert_to_attributes(leaves.take_subtrees(&["PmtTpInf"]));
        let sizes = payment_type
            .iter()
            .map(|(path, text)| path.len() + text.len());
        if sizes.sum::<usize>() > MAX_PAYMENT_TYPE_BYTES {
            payment_type.clear();
            let message = format_args!("PmtTpInf has more than {MAX_PAYMENT_TYPE_BYTES} bytes");
            refusals.add_refusal(InvalidFormat, message);
        }
        Ok(Self {
            business_date: settlement_date
                .as_deref()
                .filter(|text| !text.is_empty())
                .map(str::parse)
                .transpose()
                .map_err(|error| deferral.clone().map_or(Error::from(error), Error::from))?,
            settlement_date,
            deferral,
            instructing_agent: take_agent(leaves, "InstgAgt", refusals),
            instructed_agent: take_agent(leaves, "InstdAgt", refusals),
            payment_type,
        })
    }
}

pub fn parse_transaction(
    line: u64,
    header: &Element,
    tree: &Element,
    group_fields: &SharedFields,
    options: &ReadOptions,
) -> Result<(Row, TransferIds)> {
    let (mut leaves, mut all_refusals) = (Leaves::from_tree(tree), Refusals::default());
    let refusals = &mut all_refusals;
    let id_fields = options.id_fields.as_deref();
    let (ids, mut details) =
        TransferIds::take_ids(&mut leaves, id_fields.unwrap_or(&IdField::ALL), refusals);
    if id_fields.is_none() {
        ids.check_default_fields()?;
    }
    let remittance = compose_remittance(&details.end_to_end_id, &leaves);
    let is_ambiguous = leaves.has_conflicting_leaves("IntrBkSttlmAmt", &[""]);
    let (last_amount, currency) = take_amount(&mut leaves, refusals);
    let amount = last_amount.filter(|_| !is_ambiguous);
    let [payer, payee] = [
        ("DbtrAcct", InvalidDebtorAccount),
        ("CdtrAcct", InvalidCreditorAccount),
    ]
    .map(|(name, code)| {
        let is_ledger_account = !options.settles_between_agents;
        is_ledger_account.then(|| take_account(&mut leaves, name, code, currency, refusals))?
    });
    let fields = SharedFields::take_fields(&mut leaves, options.today, refusals)?;
    details.business_date = fields.business_date.or(group_fields.business_date);
    let is_group_date_used =
        group_fields.settlement_date.is_some() || fields.business_date.is_none();
    let group_deferral = group_fields.deferral.clone().filter(|_| is_group_date_used);
    refusals.0.extend(fields.deferral.or(group_deferral));
    let date = fields
        .settlement_date
        .as_ref()
        .or(group_fields.settlement_date.as_ref());
    let date_attribute = (
        SETTLEMENT_DATE_ATTRIBUTE.to_owned(),
        date.cloned().unwrap_or_default(),
    );
    let agents = Agents {
        debtor: take_agent(&mut leaves, "DbtrAgt", refusals),
        creditor: take_agent(&mut leaves, "CdtrAgt", refusals),
        instructing: [
            &fields.instructing_agent[..],
            &group_fields.instructing_agent,
        ]
        .concat(),
        instructed: [&fields.instructed_agent[..], &group_fields.instructed_agent].concat(),
        proprietary: list_proprietary_ids(tree),
    };
    let mut take_name =
        |path| normalize_text(&leaves.take_text(path, refusals).unwrap_or_default());
    (details.debtor_name, details.creditor_name) = (take_name("Dbtr/Nm"), take_name("Cdtr/Nm"));

    leaves.0.retain(|leaf| leaf.path != "RmtInf/Ustrd");
    let forwarded = convert_to_attributes(leaves.take_subtrees(FORWARDED_ELEMENTS));
    let accounts = match options.settles_between_agents {
        true => convert_to_attributes(leaves.take_subtrees(&["DbtrAcct", "CdtrAcct"])),
        false => Vec::new(),
    };
    details.attributes = [
        &details.attributes[..],
        &[date_attribute],
        &group_fields.payment_type,
        &fields.payment_type,
        &forwarded,
        &accounts,
    ]
    .concat();
    leaves.take_subtrees(IGNORED_ELEMENTS);
    leaves.refuse_remainder("CdtTrfTxInf", refusals);

    let transfer = Some(Transfer {
        payer,
        payee,
        amount: amount.unwrap_or(Decimal::from_control_units(0)),
        currency,
        remittance: remittance.into(),
        sequence: None,
        details: Some(Box::new(details)),
        agents: agents.into_option(),
        instant: (options.settles_between_agents && is_instant(header, tree))
            .then(|| read_instant_terms(tree, options))
            .transpose()?,
        document: Box::default(),
    });
    let refusals = all_refusals.0;
    Ok((
        Row {
            line,
            transfer,
            has_unparsable_amount: amount.is_none(),
            ambiguous_amount: last_amount.filter(|_| is_ambiguous),
            refusals,
        },
        ids,
    ))
}

/// Returns whether the local instrument of `transaction`, or else that of the group `header`, is `INST`.
pub fn is_instant(header: &Element, transaction: &Element) -> bool {
    let instrument = [transaction, header]
        .into_iter()
        .find_map(|parent| parent.find_element("PmtTpInf/LclInstrm"));
    instrument.and_then(|instrument| instrument.find_text("Cd")) == Some("INST")
}

fn read_instant_terms(transaction: &Element, options: &ReadOptions) -> Result<InstantTerms> {
    let text = transaction
        .find_text("AccptncDtTm")
        .or(transaction.find_text("AddtlDtTm/AccptncDtTm"));
    let parse_text = |text| parse_acceptance_time_ms(text, options);
    Ok(InstantTerms {
        accepted_at_ms: text.map(parse_text).transpose()?,
    })
}

/// Joins the texts for the creditor. `/ROC/` marks the end-to-end id in Swift remittance text.
fn compose_remittance(end_to_end_id: &str, leaves: &Leaves) -> String {
    let marked_id = format!("/ROC/{end_to_end_id}");
    let texts = (leaves.0.iter())
        .filter(|leaf| {
            matches!(
                leaf.path.as_str(),
                "RmtInf/Ustrd" | "RmtInf/Strd/CdtrRefInf/Ref"
            )
        })
        .map(|leaf| leaf.text.as_str());
    let marked_id = Some(marked_id.as_str()).filter(|_| !end_to_end_id.is_empty());
    normalize_text(&Vec::from_iter(marked_id.into_iter().chain(texts)).join(" "))
}

/// Parses an amount or a sum. Either may be zero.
pub fn parse_amount(value: &str) -> Result<Decimal, String> {
    let text = quote_cell(value);
    // XML Schema allows a plus sign, and a point without decimals.
    let number = value.strip_prefix('+').unwrap_or(value);
    if number.contains(|character: char| !character.is_ascii_digit() && character != '.') {
        return Err(format!("amount {text} is not like 1234.50"));
    }
    let integer = number.strip_suffix('.').filter(|rest| !rest.contains('.'));
    match Decimal::parse(integer.unwrap_or(number), Some(DecimalSeparator::Point)) {
        Err(AmountError::NotPositive) => Ok(Decimal::from_control_units(0)),
        result => result.map_err(|error| format!("amount {text} {error}")),
    }
}

fn take_amount(
    leaves: &mut Leaves,
    refusals: &mut Refusals,
) -> (Option<Decimal>, Option<CurrencyCode>) {
    let Some(leaf) = leaves.take_leaf("IntrBkSttlmAmt", &[""], refusals) else {
        refusals.add_refusal(InvalidAmount, "IntrBkSttlmAmt is missing");
        return (None, None);
    };
    let currency = (leaf.currency.as_deref()).ok_or_else(|| "IntrBkSttlmAmt has no Ccy".to_owned());
    let amount = refusals.check_result(InvalidAmount, parse_amount(&leaf.text));
    if amount.and_then(Decimal::to_control_units) == Some(0) {
        let (text, error) = (quote_cell(&leaf.text), AmountError::NotPositive);
        refusals.add_refusal(InvalidAmount, format_args!("amount {text} {error}"));
    }
    (
        amount,
        refusals.check_result(NotAllowedCurrency, currency.and_then(parse_currency)),
    )
}

/// Returns `None` if the account is absent, or after a refusal.
fn take_account(
    leaves: &mut Leaves,
    name: &str,
    code: ReasonCode,
    currency: Option<CurrencyCode>,
    refusals: &mut Refusals,
) -> Option<AccountId> {
    if !leaves.0.iter().any(|leaf| leaf.is_within(name)) {
        return None;
    }
    if let Some(leaf) = leaves.take_leaf(name, &["/Ccy"], refusals)
        && currency.is_some_and(|code| !code.as_str().eq_ignore_ascii_case(&leaf.text))
    {
        let message = format!(
            "{name}/Ccy is {}, which is not the currency of the amount",
            quote_cell(&leaf.text)
        );
        refusals.add_refusal(NotAllowedCurrency, message);
    }
    let id_paths = ["/Id/IBAN", "/Id/Othr/Id"];
    let is_ambiguous = leaves.has_conflicting_leaves(name, &id_paths);
    let leaf = leaves.take_leaf(name, &id_paths, refusals);
    if is_ambiguous {
        refusals.add_refusal(code, format_args!("{name} names more than one account"));
        return None;
    }
    let leaf = leaf.ok_or_else(|| format!("{name} has neither Id/IBAN nor Id/Othr/Id"));
    let parse_leaf = |leaf: Leaf| match leaf.path.ends_with("/IBAN") {
        true => {
            AccountId::parse_iban(&leaf.text).map_err(|_| describe_invalid_iban(name, &leaf.text))
        }
        false => parse_account(name, &leaf.text),
    };
    refusals.check_result(code, leaf.and_then(parse_leaf))
}

/// Returns the ids of the agent at `path` below `parent`, or none if that is no financial institution.
pub fn read_agent(parent: &Element, path: &str) -> Result<Vec<RoutingId>> {
    let Some(agent) = parent
        .find_element(path)
        .filter(|agent| agent.find_element("FinInstnId").is_some())
    else {
        return Ok(Vec::new());
    };
    let (mut leaves, mut refusals) = (Leaves::from_tree(agent), Refusals::default());
    for leaf in &mut leaves.0 {
        leaf.path = [path, "/", &leaf.path].concat();
    }
    let ids = take_agent(&mut leaves, path, &mut refusals);
    refusals
        .0
        .pop()
        .map_or(Ok(ids), |refusal| Err(refusal.into()))
}

/// Lists the ids of the debtor agent and of the creditor agent of `transaction` that are not stated as a BIC.
fn list_proprietary_ids(transaction: &Element) -> Vec<RoutingId> {
    let institutions = ["DbtrAgt/FinInstnId", "CdtrAgt/FinInstnId"].into_iter();
    let institutions = institutions.filter_map(|path| transaction.find_element(path));
    let parse_ids = |institution: &Element, paths: [&str; 2]| {
        paths.map(|path| RoutingId::parse_bic(institution.find_text(path)?).ok())
    };
    let bics = Vec::from_iter(
        (institutions.clone()).flat_map(|institution| parse_ids(institution, ["BICFI", "BIC"])),
    );
    institutions
        .flat_map(|institution| parse_ids(institution, ["ClrSysMmbId/MmbId", "Othr/Id"]))
        .filter(|id| !bics.contains(id))
        .flatten()
        .collect()
}

/// Returns the ids of an agent. Its name, address and branch only describe the same bank.
fn take_agent(leaves: &mut Leaves, name: &str, refusals: &mut Refusals) -> Vec<RoutingId> {
    let mut agent = Leaves(leaves.take_subtrees(&[name]));
    let id_paths: [&[&str]; 3] = [
        &["/FinInstnId/BICFI", "/FinInstnId/BIC"],
        &["/FinInstnId/ClrSysMmbId/MmbId"],
        &["/FinInstnId/Othr/Id"],
    ];
    let is_ambiguous = (id_paths.iter()).any(|paths| agent.has_conflicting_leaves(name, paths));
    let id_leaves = id_paths.map(|suffixes| agent.take_leaf(name, suffixes, refusals));
    let clearing_system = agent.take_leaf(name, &["/FinInstnId/ClrSysMmbId/ClrSysId/Cd"], refusals);
    let is_aba = clearing_system.is_some_and(|leaf| leaf.text == "USABA");
    let mut ids = Vec::new();
    let mut is_named =
        id_leaves.iter().all(Option::is_none) && agent.0.iter().any(|leaf| !leaf.text.is_empty());
    for leaf in id_leaves
        .iter()
        .flatten()
        .filter(|leaf| leaf.text != NOT_PROVIDED)
    {
        is_named = true;
        let (result, expected) = match leaf.path.rsplit('/').next() {
            Some("BICFI" | "BIC") => (
                RoutingId::parse_bic(&leaf.text),
                "a BIC of 8 or 11 characters",
            ),
            Some("MmbId") if is_aba => (
                RoutingId::parse_routing_number(&leaf.text),
                "an ABA routing number",
            ),
            // Other ids are free text, which the directory cannot list.
            _ => {
                ids.extend(RoutingId::parse_input(&leaf.text).ok());
                continue;
            }
        };
        let describe_error =
            |_| format!("{} {} is not {expected}", leaf.path, quote_cell(&leaf.text));
        ids.extend(refusals.check_result(IncorrectBankIdentifier, result.map_err(describe_error)));
    }
    if is_named && ids.is_empty() {
        let message = format_args!("{name} has no valid BIC or clearing system member id");
        refusals.add_refusal(IncorrectBankIdentifier, message);
    }
    // `take_leaf` has refused the transaction. No settlement account may be derived from the last id.
    if is_ambiguous {
        ids.clear();
    }
    ids.shrink_to_fit();
    ids
}

/// An amount becomes text such as `12.50 USD`.
pub fn convert_to_attributes(leaves: Vec<Leaf>) -> Vec<(String, String)> {
    let leaves = leaves.into_iter().filter(|leaf| !leaf.text.is_empty());
    let convert_leaf = |leaf: Leaf| match leaf.currency {
        Some(currency) => (leaf.path, format!("{} {currency}", leaf.text)),
        None => (leaf.path, normalize_text(&leaf.text)),
    };
    leaves.map(convert_leaf).collect()
}
