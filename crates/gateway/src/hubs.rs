//! `hubs_file`: which certificates may send which messages, and read which streams.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use hyper::StatusCode;
use rustls::pki_types::CertificateDer;
use serde::Deserialize;
use sha2::{Digest as _, Sha256};
use vatrena_payment_file::{MessageType, quote_cell};
use vatrena_payments::{Stream, StreamSet};
use vatrena_types::Digest;

use crate::error::HttpError;

pub fn compute_sha256(bytes: &[u8]) -> Digest {
    Digest(Sha256::digest(bytes).into())
}

/// Returns the SHA-256 of the `SubjectPublicKeyInfo`, which a renewal of `certificate` can keep.
pub fn compute_fingerprint(certificate: &CertificateDer) -> Result<Digest> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
    Ok(compute_sha256(certificate.public_key().raw))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HubsFile {
    #[serde(default)]
    hub: Vec<HubTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HubTable {
    name: String,
    public_key_sha256: Digest,
    #[serde(default)]
    send: Vec<String>,
    #[serde(default)]
    read: Vec<String>,
}

/// The permissions of one certificate.
#[derive(Debug)]
pub struct Hub {
    /// Absent without a `hubs_file`.
    pub name: Option<String>,
    message_types: Vec<MessageType>,
    streams: StreamSet,
}

impl Hub {
    fn from_table(table: HubTable) -> Result<Self> {
        let parse_type = |name: &String| {
            let mut types = MessageType::ALL.into_iter();
            types.find(|own| own.get_name() == name).with_context(|| {
                let names = MessageType::ALL.map(MessageType::get_name).join(", ");
                format!("send has {}, expected any of {names}", quote_cell(name))
            })
        };
        let parse_stream = |name: &String| {
            (name.parse::<Stream>()).with_context(|| format!("read has {}", quote_cell(name)))
        };
        Ok(Self {
            message_types: table.send.iter().map(parse_type).collect::<Result<_>>()?,
            streams: table.read.iter().map(parse_stream).collect::<Result<_>>()?,
            name: Some(table.name),
        })
    }

    pub fn check_sending(&self, message_type: MessageType) -> Result<(), HttpError> {
        match self.message_types.contains(&message_type) {
            true => Ok(()),
            false => Err(self.create_refusal("send", message_type.get_name())),
        }
    }

    /// A part of the requested streams is not served, since the cursor would skip the others unnoticed.
    pub fn check_reading(&self, streams: StreamSet) -> Result<(), HttpError> {
        match streams
            .iter()
            .find(|&stream| !self.streams.contains(stream))
        {
            None => Ok(()),
            Some(stream) => Err(self.create_refusal("read the stream", stream.get_name())),
        }
    }

    fn create_refusal(&self, action: &str, subject: &str) -> HttpError {
        let name = quote_cell(self.name.as_deref().unwrap_or_default());
        let message = format_args!("hub {name} may not {action} {subject}; see hubs_file");
        HttpError::new(StatusCode::FORBIDDEN, message)
    }
}

/// Who may use the gateway, among the clients that pass the TLS handshake.
pub enum HubList {
    /// There is no `hubs_file`, so each has all permissions.
    Everyone(Arc<Hub>),
    /// By the result of `compute_fingerprint`.
    Listed(HashMap<Digest, Arc<Hub>>),
}

impl HubList {
    pub fn create_unrestricted() -> Self {
        Self::Everyone(Arc::new(Hub {
            name: None,
            message_types: MessageType::ALL.into(),
            streams: Stream::ALL.into_iter().collect(),
        }))
    }

    /// Several keys can have one name, as during the replacement of a certificate.
    pub fn parse(text: &str) -> Result<Self> {
        let mut hubs = HashMap::default();
        for table in vatrena_types::parse_toml::<HubsFile>(text)?.hub {
            let (fingerprint, name) = (table.public_key_sha256, quote_cell(&table.name));
            let hub = Hub::from_table(table).with_context(|| format!("hub {name}"))?;
            ensure!(
                hubs.insert(fingerprint, Arc::new(hub)).is_none(),
                "public_key_sha256 {fingerprint} is listed twice"
            );
        }
        Ok(Self::Listed(hubs))
    }

    /// Returns the table that gives the key with `fingerprint` all permissions.
    pub fn format_table(name: &str, fingerprint: Digest) -> String {
        let (types, streams) = (
            MessageType::ALL.map(MessageType::get_name),
            Stream::ALL.map(Stream::get_name),
        );
        format!(
            "[[hub]]\nname = {name:?}\npublic_key_sha256 = \"{fingerprint}\"\nsend = {types:?}\nread = {streams:?}\n"
        )
    }

    pub(crate) fn find_hub(&self, fingerprint: Option<Digest>) -> Result<Arc<Hub>, HttpError> {
        let hub = match self {
            Self::Everyone(hub) => Some(hub),
            Self::Listed(hubs) => fingerprint.and_then(|fingerprint| hubs.get(&fingerprint)),
        };
        hub.cloned().ok_or_else(|| {
            let fingerprint = fingerprint.map(|own| own.to_string()).unwrap_or_default();
            let message =
                format_args!("hubs_file has no hub with the public_key_sha256 {fingerprint}");
            HttpError::new(StatusCode::FORBIDDEN, message)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_list_admits_nobody_and_a_misspelled_one_is_refused() {
        let fingerprint = Digest([7; 32]);
        let table = HubList::format_table("payments", fingerprint);
        let find_hub = |text: &str| HubList::parse(text).unwrap().find_hub(Some(fingerprint));
        assert!(find_hub("").is_err() && find_hub(&table).is_ok());
        for (text, cause) in [
            (table.repeat(2), "listed twice"),
            (
                table.replace("pacs.008", "pacs008"),
                "expected any of pacs.008",
            ),
            (table.replace("ordinary", "bulk"), "instant or ordinary"),
            (table.replace("send", "sends"), "sends"),
            (table.replace("[[hub]]", "[[hubs]]"), "hubs"),
            (table.replace("0707\"", "07\""), "public_key_sha256"),
        ] {
            let error = format!("{:#}", HubList::parse(&text).err().unwrap());
            assert!(error.contains(cause), "{error}");
        }
    }
}
