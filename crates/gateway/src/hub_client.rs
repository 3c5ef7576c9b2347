//! A client of the gateway, for the demo, the tests and the benchmark.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, StreamBody, combinators::BoxBody};
use hyper::body::Frame;
use hyper::client::conn::http2::{self, SendRequest};
use hyper::header::CONTENT_TYPE;
use hyper::{Request, Uri};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::ClientConfig;
use rustls::pki_types::{PrivateKeyDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::tls::{create_provider, read_certificates, read_roots};

/// An element of `gateways.json`. Its paths are relative to the directory of that file.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GatewayEndpoint {
    pub member: String,
    pub bic: String,
    pub url: String,
    pub ca_file: PathBuf,
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

#[derive(Debug, Deserialize)]
pub struct MessagePage {
    pub messages: Vec<IncomingMessage>,
    pub next_cursor: String,
    pub has_more: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct IncomingMessage {
    #[serde(rename = "type")]
    pub message_type: String,
    pub is_instant: bool,
    pub is_reduced: bool,
    pub sender_message_id: Option<String>,
    pub xml: String,
}

/// One HTTP/2 connection. Clones share it.
#[derive(Clone)]
pub struct HubClient {
    url: Arc<str>,
    connection: SendRequest<BoxBody<Bytes, Infallible>>,
}

impl HubClient {
    pub async fn open_connection(endpoint: &GatewayEndpoint, directory: &Path) -> Result<Self> {
        let mut config = ClientConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(read_roots(&directory.join(&endpoint.ca_file))?)
            .with_client_auth_cert(
                read_certificates(&directory.join(&endpoint.certificate_file))?,
                PrivateKeyDer::from_pem_file(directory.join(&endpoint.key_file))?,
            )?;
        config.alpn_protocols = vec![b"h2".to_vec()];
        let uri: Uri = endpoint.url.parse()?;
        let host = uri.host().context("the URL has no host")?;
        let stream = TcpStream::connect((host, uri.port_u16().unwrap_or(443))).await?;
        stream.set_nodelay(true)?;
        let stream = TlsConnector::from(Arc::new(config))
            .connect(host.to_owned().try_into()?, stream)
            .await?;
        let (connection, driver) =
            http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        Ok(Self {
            url: endpoint.url.as_str().into(),
            connection,
        })
    }

    /// Returns the status code and the body of the answer to a GET of `path` or, with `xml`, to a POST.
    pub async fn send_request(&self, path: &str, xml: Option<String>) -> Result<(u16, String)> {
        self.send_body(path, xml.map(|xml| Full::from(xml).boxed()))
            .await
    }

    /// Posts `xml` as a client does that streams its body: the frame with the data does not end the stream.
    pub async fn stream_message(&self, xml: &'static str) -> Result<(u16, String)> {
        let frames = futures_util::stream::iter([Ok(Frame::data(xml.into()))]);
        self.send_body("/v1/messages", Some(StreamBody::new(frames).boxed()))
            .await
    }

    async fn send_body(
        &self,
        path: &str,
        xml: Option<BoxBody<Bytes, Infallible>>,
    ) -> Result<(u16, String)> {
        let url = format!("{}{path}", self.url);
        let request = match xml {
            Some(xml) => Request::post(url)
                .header(CONTENT_TYPE, "application/xml")
                .body(xml),
            None => Request::get(url).body(BoxBody::default()),
        };
        let response = self.connection.clone().send_request(request?).await?;
        let status = response.status().as_u16();
        Ok((
            status,
            String::from_utf8(response.collect().await?.to_bytes().into())?,
        ))
    }

    async fn request_body(&self, path: &str, xml: Option<String>) -> Result<String> {
        let (status, body) = self.send_request(path, xml).await?;
        ensure!(status == 200, "the gateway has answered {status}: {body}");
        Ok(body)
    }

    /// Returns the pacs.002 for the message `xml`.
    pub async fn post_message(&self, xml: String) -> Result<String> {
        self.request_body("/v1/messages", Some(xml)).await
    }

    pub async fn get_messages(&self, query: &str) -> Result<MessagePage> {
        Ok(serde_json::from_str(
            &self
                .request_body(&format!("/v1/messages?{query}"), None)
                .await?,
        )?)
    }
}

/// Returns the text of the first element `name` in a message that the gateway has written.
pub fn find_element_text<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = xml.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0)
}

/// A pacs.008 between two example customers. No field may need escaping.
pub struct ExamplePayment<'a> {
    pub transaction_id: &'a str,
    pub debtor_bic: &'a str,
    pub creditor_bic: &'a str,
    /// In euros.
    pub amount: &'a str,
    pub is_instant: bool,
}

impl ExamplePayment<'_> {
    /// Returns a message with `count` such payments, whose indexes replace the `#` in `transaction_id`.
    pub fn format_bulk_message(&self, count: u64) -> String {
        let message = self.format_message();
        let (header, rest) = message
            .split_once("<CdtTrfTxInf>")
            .expect("it has a transaction");
        let (content, end) = rest
            .split_once("</CdtTrfTxInf>")
            .expect("it has a transaction");
        let header =
            (header.replace('#', "")).replace("<NbOfTxs>1<", &format!("<NbOfTxs>{count}<"));
        let transactions = (0..count).map(|index| {
            format!(
                "<CdtTrfTxInf>{}</CdtTrfTxInf>",
                content.replace('#', &index.to_string())
            )
        });
        header + &String::from_iter(transactions) + end
    }

    pub fn format_message(&self) -> String {
        let Self {
            transaction_id,
            debtor_bic,
            creditor_bic,
            amount,
            ..
        } = self;
        let now = format!("{:.3}", jiff::Timestamp::now());
        let instrument = if self.is_instant {
            "<LclInstrm><Cd>INST</Cd></LclInstrm>"
        } else {
            ""
        };
        format!(
            r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
  <GrpHdr><MsgId>M-{transaction_id}</MsgId><CreDtTm>{now}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
  <CdtTrfTxInf>
    <PmtId><EndToEndId>E-{transaction_id}</EndToEndId><TxId>{transaction_id}</TxId></PmtId>
    <PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl>{instrument}</PmtTpInf>
    <IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt>
    <ChrgBr>SLEV</ChrgBr>
    <Dbtr><Nm>Alice Example</Nm></Dbtr>
    <DbtrAcct><Id><IBAN>DE10370400430000012345</IBAN></Id></DbtrAcct>
    <DbtrAgt><FinInstnId><BICFI>{debtor_bic}</BICFI></FinInstnId></DbtrAgt>
    <CdtrAgt><FinInstnId><BICFI>{creditor_bic}</BICFI></FinInstnId></CdtrAgt>
    <Cdtr><Nm>Bob Example</Nm></Cdtr>
    <CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct>
    <RmtInf><Ustrd>Invoice 2027-0117</Ustrd></RmtInf>
  </CdtTrfTxInf>
</FIToFICstmrCdtTrf></Document>"#
        )
    }
}

/// Returns the pacs.002 that accepts a payment or, with a `rejection` code, rejects it.
pub fn format_answer(transaction_id: &str, debtor_bic: &str, rejection: Option<&str>) -> String {
    let now = format!("{:.3}", jiff::Timestamp::now());
    let status = rejection.map_or("<TxSts>ACCP</TxSts>".to_owned(), |code| {
        format!("<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>{code}</Cd></Rsn></StsRsnInf>")
    });
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
  <GrpHdr><MsgId>A-{transaction_id}</MsgId><CreDtTm>{now}</CreDtTm></GrpHdr>
  <TxInfAndSts>
    <OrgnlTxId>{transaction_id}</OrgnlTxId>{status}
    <OrgnlTxRef><DbtrAgt><FinInstnId><BICFI>{debtor_bic}</BICFI></FinInstnId></DbtrAgt></OrgnlTxRef>
  </TxInfAndSts>
</FIToFIPmtStsRpt></Document>"#
    )
}
