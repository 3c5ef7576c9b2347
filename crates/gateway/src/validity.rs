//! The validity periods of the gateway's certificates and revocation lists.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use x509_parser::{parse_x509_certificate, parse_x509_crl};

/// The Unix times, in seconds, between which a group of certificates is valid.
#[derive(Debug, Clone, Copy)]
pub struct Validity {
    starts_at_s: i64,
    pub ends_at_s: i64,
}

impl Validity {
    /// Returns the period in which all of `certificates` are valid.
    pub fn from_certificates(certificates: &[CertificateDer]) -> Result<Self> {
        let (mut starts_at_s, mut ends_at_s) = (i64::MIN, i64::MAX);
        for certificate in certificates {
            let (_, certificate) = parse_x509_certificate(certificate)?;
            starts_at_s = starts_at_s.max(certificate.validity().not_before.timestamp());
            ends_at_s = ends_at_s.min(certificate.validity().not_after.timestamp());
        }
        Ok(Self {
            starts_at_s,
            ends_at_s,
        })
    }

    /// Returns why a hub would refuse this server certificate now.
    pub fn find_violation(self) -> Option<String> {
        let now_s = Timestamp::now().as_second();
        let (cause, time_s) = match now_s {
            _ if now_s > self.ends_at_s => ("has expired at", self.ends_at_s),
            _ if now_s < self.starts_at_s => ("is not valid before", self.starts_at_s),
            _ => return None,
        };
        let time = Timestamp::from_second(time_s).unwrap_or(Timestamp::MAX);
        Some(format!("certificate_file {cause} {time}"))
    }
}

/// Returns the earliest Unix time at which one of `lists` is due for an update. Fails if two have one issuer, since
/// only one of them would be applied.
pub fn find_next_update_s(lists: &[CertificateRevocationListDer]) -> Result<Option<i64>> {
    let (mut issuers, mut times_s) = (HashSet::new(), Vec::new());
    for list in lists {
        let (_, list) = parse_x509_crl(list)?;
        let issuer = list.issuer();
        ensure!(
            issuers.insert(issuer.as_raw().to_vec()),
            "it has two revocation lists of {issuer}; keep only the newest"
        );
        times_s.extend(list.next_update().map(|time| time.timestamp()));
    }
    Ok(times_s.into_iter().min())
}

/// Returns whether one of `lists` names `certificate`.
pub fn is_revoked(
    certificate: &CertificateDer,
    lists: &[CertificateRevocationListDer],
) -> Result<bool> {
    let (_, certificate) = parse_x509_certificate(certificate)?;
    for list in lists {
        let (_, list) = parse_x509_crl(list)?;
        if list.issuer().as_raw() == certificate.issuer().as_raw()
            && (list.iter_revoked_certificates()).any(|entry| *entry.serial() == certificate.serial)
        {
            return Ok(true);
        }
    }
    Ok(false)
}
