//! The ISO 20022 messages that banks exchange.

use anyhow::{Context, Result};

use crate::problems::quote_cell;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum MessageType {
    CreditTransfer,
    StatusReport,
    Return,
    Recall,
    RecallRefusal,
    StatusRequest,
}

impl MessageType {
    pub const ALL: [Self; 6] = [
        Self::CreditTransfer,
        Self::StatusReport,
        Self::Return,
        Self::Recall,
        Self::RecallRefusal,
        Self::StatusRequest,
    ];

    /// Returns the version that Vatrena writes, such as `pacs.008.001.08`.
    pub fn get_definition(self) -> &'static str {
        match self {
            Self::CreditTransfer => "pacs.008.001.08",
            Self::StatusReport => "pacs.002.001.10",
            Self::Return => "pacs.004.001.09",
            Self::Recall => "camt.056.001.08",
            Self::RecallRefusal => "camt.029.001.09",
            Self::StatusRequest => "pacs.028.001.03",
        }
    }

    /// Returns a name such as `pacs.008`.
    pub fn get_name(self) -> &'static str {
        &self.get_definition()[.."pacs.008".len()]
    }

    /// Returns the name of the child of `Document`.
    pub(crate) fn get_root_name(self) -> &'static str {
        match self {
            Self::CreditTransfer => "FIToFICstmrCdtTrf",
            Self::StatusReport => "FIToFIPmtStsRpt",
            Self::Return => "PmtRtr",
            Self::Recall => "FIToFIPmtCxlReq",
            Self::RecallRefusal => "RsltnOfInvstgtn",
            Self::StatusRequest => "FIToFIPmtStsReq",
        }
    }

    pub(crate) fn from_root_name(name: &str) -> Option<Self> {
        Self::ALL
            .into_iter()
            .find(|message_type| message_type.get_root_name() == name)
    }

    /// Returns the name of the element that groups transactions, if there is one, and that of a transaction.
    pub(crate) fn get_transaction_names(self) -> (Option<&'static str>, &'static str) {
        match self {
            Self::CreditTransfer => (None, "CdtTrfTxInf"),
            Self::StatusReport => (None, "TxInfAndSts"),
            Self::Return | Self::StatusRequest => (None, "TxInf"),
            Self::Recall => (Some("Undrlyg"), "TxInf"),
            Self::RecallRefusal => (Some("CxlDtls"), "TxInfAndSts"),
        }
    }

    /// Extracts a definition such as `pacs.008.001.02` from a namespace. Schemes such as SIC add text around it.
    pub(crate) fn parse_definition(self, namespace: &str) -> Result<String> {
        let (name, definition) = (self.get_name(), self.get_definition());
        if namespace.is_empty() {
            return Ok(definition.to_owned());
        }
        let offset = namespace.find(name).with_context(|| {
            format!(
                "namespace {} is not that of a {name} message",
                quote_cell(namespace)
            )
        })?;
        Ok(namespace[offset..].chars().take(definition.len()).collect())
    }
}
