//! Authenticates credentials, and denies those that have ceased to be valid.
//!
//! A credential's signature is verified when it is first presented. The monitor thread checks the
//! known credentials again when the ledger changes, so a call only loads a flag and reads the clock.

use std::{
    collections::{BTreeMap, HashMap},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock};
use tokio::sync::SetOnce;
use tokio_rustls::rustls::pki_types::CertificateDer;
use vatrena_ledger::Ledger;
use vatrena_proto::{CredentialCertificate, Grant};
use vatrena_runtime::get_unix_time_ms;
use vatrena_storage::{read_checksummed, write_checksummed};
use vatrena_types::{
    AccountStatus, Digest, Genesis, MAX_VALIDATORS, MemberStatus, PublicKey, ValidatorIndex,
};

use crate::{
    access::{
        exemptions::Exemptions,
        permits::AssertionPermits,
        principal::{CredentialState, CredentialUsage, Member, Principal, check_expiry},
        quota::SubmitterQuota,
    },
    metrics::CredentialExpiry,
};

const MAX_ADMIN_KEY_COUNT: usize = 16;
const ADMIN_KEYS_FILE_VERSION: u32 = 1;

fn push_admin_key(history: &mut Vec<PublicKey>, admin_key: PublicKey) {
    history.retain(|&key| key != admin_key);
    history.push(admin_key);
    history.drain(..history.len().saturating_sub(MAX_ADMIN_KEY_COUNT));
}

/// The part of a member's account that decides whether its credentials are valid.
#[derive(Clone, PartialEq)]
struct Authority {
    admin_key: PublicKey,
    status: AccountStatus,
}

impl Authority {
    fn check_revocation(&self, grant: &Grant) -> Result<(), String> {
        let record = self.status.get_member_record();
        if record.is_some_and(|record| record.revoked_credentials.contains(&grant.serial)) {
            return Err(format!(
                "{} has revoked credential {}",
                grant.member, grant.serial
            ));
        }
        Ok(())
    }
}

fn check_status(genesis: &Genesis, member: ValidatorIndex) -> Result<(), String> {
    match genesis.get_member_status(member) {
        MemberStatus::Active => Ok(()),
        status => Err(format!("{} is {status}", genesis.validators[member].name)),
    }
}

#[derive(Debug)]
pub(crate) enum AuthenticationError {
    Invalid(String),
    /// A node that is behind may not know the administrative key yet.
    WrongSigner(String),
}

pub(crate) struct Principals {
    /// Locked before any other field.
    genesis: RwLock<Arc<Genesis>>,
    chain_id: Digest,
    origin: Instant,
    members: Mutex<HashMap<usize, Arc<Member>>>,
    authorities: RwLock<Vec<Authority>>,
    /// By member index, the last [`MAX_ADMIN_KEY_COUNT`] administrative keys that this node has seen,
    /// oldest first. They attribute refusals, and grant no access.
    admin_key_histories: RwLock<Vec<Vec<PublicKey>>>,
    /// The file with `admin_key_histories`, since the ledger keeps no former keys.
    admin_keys_path: Option<PathBuf>,
    has_unstored_key: AtomicBool,
    /// The certificates in use, by their hash.
    known: Mutex<HashMap<Digest, Arc<Principal>>>,
    /// By member index and serial. An entry outlives its connections until its quota is restored.
    usages: Mutex<HashMap<(usize, u64), Arc<CredentialUsage>>>,
    next_id: AtomicU64,
}

impl Principals {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        let principals = Self {
            chain_id: genesis.compute_chain_id(),
            origin: Instant::now(),
            members: Mutex::default(),
            authorities: RwLock::default(),
            admin_key_histories: RwLock::default(),
            admin_keys_path: None,
            has_unstored_key: false.into(),
            known: Mutex::default(),
            usages: Mutex::default(),
            next_id: 0.into(),
            genesis: genesis.clone().into(),
        };
        principals.enter_epoch(genesis);
        principals
    }

    /// Admits the credentials of new members, and denies those of suspended and removed ones.
    pub fn enter_epoch(&self, genesis: Arc<Genesis>) {
        let known_count = self.authorities.read().len();
        for validator in &genesis.validators[known_count..] {
            let (admin_key, status) = (validator.admin_key, AccountStatus::Active);
            self.authorities
                .write()
                .push(Authority { admin_key, status });
            self.admin_key_histories.write().push(vec![admin_key]);
        }
        *self.genesis.write() = genesis;
        self.review_credentials();
    }

    fn open_member(&self, index: usize, member_count: usize) -> Arc<Member> {
        let create_member = || {
            Arc::new(Member {
                index: ValidatorIndex::from_usize(index),
                in_flight_bytes: 0.into(),
                active_count: 0.into(),
                absence_permits: AssertionPermits::default(),
                feed_permits: AssertionPermits::default(),
                evicted_feed_permits: AssertionPermits::default(),
                head_permits: AssertionPermits::default(),
                quota: SubmitterQuota::create_for_member(member_count),
                window_exemptions: Exemptions::create_for_windows().into(),
            })
        };
        self.members
            .lock()
            .entry(index)
            .or_insert_with(create_member)
            .clone()
    }

    /// Loads the former administrative keys from `path`, and stores later ones there. They only attribute
    /// refusals, so no failure of that file is fatal.
    pub fn with_admin_keys_file(mut self, path: PathBuf) -> Self {
        let stored: Option<Vec<Vec<PublicKey>>> = read_checksummed(&path, ADMIN_KEYS_FILE_VERSION)
            .unwrap_or_else(|error| {
                tracing::warn!(%error, "ignoring the former administrative keys");
                None
            });
        let histories = self.admin_key_histories.get_mut().iter_mut();
        for (history, stored_keys) in histories.zip(stored.unwrap_or_default()) {
            let genesis_keys = std::mem::take(history);
            for key in stored_keys.into_iter().chain(genesis_keys) {
                push_admin_key(history, key);
            }
        }
        self.admin_keys_path = Some(path);
        self
    }

    /// Returns the clock of the quotas.
    pub fn get_time(&self) -> Duration {
        self.origin.elapsed()
    }

    pub fn create_anonymous(&self) -> Arc<Principal> {
        let member_count = self.genesis.read().validators.len();
        self.create_principal(self.open_member(MAX_VALIDATORS, member_count), None)
    }

    fn create_principal(
        &self,
        member: Arc<Member>,
        credential: Option<CredentialState>,
    ) -> Arc<Principal> {
        let usage = credential.as_ref().map(|credential| &credential.usage);
        Arc::new(Principal {
            id: usage.map_or_else(|| self.next_id.fetch_add(1, Relaxed), |usage| usage.id),
            member,
            in_flight_bytes: usage.map_or_else(Arc::default, |usage| usage.in_flight_bytes.clone()),
            credential,
            denial: SetOnce::new(),
        })
    }

    fn open_usage(
        &self,
        member_index: usize,
        serial: u64,
        member_count: usize,
    ) -> Arc<CredentialUsage> {
        let mut usages = self.usages.lock();
        let usage = usages.entry((member_index, serial)).or_insert_with(|| {
            Arc::new(CredentialUsage {
                id: self.next_id.fetch_add(1, Relaxed),
                in_flight_bytes: Arc::default(),
                quota: SubmitterQuota::create_for_credential(member_count),
            })
        });
        usage.clone()
    }

    /// Returns the principal of a certificate whose key has signed the TLS handshake.
    pub fn authenticate_certificate(
        &self,
        certificate: &CertificateDer<'_>,
    ) -> Result<Arc<Principal>, AuthenticationError> {
        use AuthenticationError::{Invalid, WrongSigner};
        let digest = Digest::hash_parts(&[certificate]);
        if let Some(principal) = self.known.lock().get(&digest) {
            return Ok(principal.clone());
        }
        let certificate = CredentialCertificate::parse_der(certificate)
            .map_err(|error| Invalid(error.to_string()))?;
        let grant = certificate.get_grant();
        if grant.chain_id != self.chain_id {
            return Err(Invalid(format!(
                "the credential is for network {}",
                grant.chain_id
            )));
        }
        check_expiry(grant, get_unix_time_ms()).map_err(Invalid)?;
        // Held until the insertion, like `authorities`.
        let genesis = self.genesis.read();
        let member_index = genesis.find_member(&grant.member).map(usize::from);
        let member_index =
            member_index.ok_or_else(|| Invalid(format!("{} is not a member", grant.member)))?;
        check_status(&genesis, ValidatorIndex::from_usize(member_index)).map_err(Invalid)?;
        // Held until the insertion, so that a change of the authority is followed by a check of it.
        let authorities = self.authorities.read();
        let authority = &authorities[member_index];
        let verification = certificate.verify_signer(authority.admin_key);
        verification.map_err(|error| WrongSigner(error.to_string()))?;
        authority.check_revocation(grant).map_err(Invalid)?;
        let credential = CredentialState {
            usage: self.open_usage(member_index, grant.serial, genesis.validators.len()),
            certificate,
            verified_key: Mutex::new(authority.admin_key),
        };
        let member = self.open_member(member_index, genesis.validators.len());
        let principal = self.create_principal(member, Some(credential));
        Ok(self.known.lock().entry(digest).or_insert(principal).clone())
    }

    /// Returns whether a member has signed `certificate` for this network, whether or not it is still valid.
    pub fn is_signed_by_member(&self, certificate: &CertificateDer<'_>) -> bool {
        CredentialCertificate::parse_der(certificate).is_ok_and(|certificate| {
            let grant = certificate.get_grant();
            grant.chain_id == self.chain_id
                && self
                    .genesis
                    .read()
                    .find_member(&grant.member)
                    .is_some_and(|member| {
                        let admin_keys =
                            self.admin_key_histories.read()[usize::from(member)].clone();
                        admin_keys
                            .into_iter()
                            .any(|key| certificate.verify_signer(key).is_ok())
                    })
        })
    }

    /// Copies the members' keys and revocations, and returns whether any has changed.
    pub fn update_authorities(&self, ledger: &Ledger) -> bool {
        let genesis = self.genesis.read().clone();
        let accounts = genesis.validators.iter().map(|validator| {
            // Until execution reaches the epoch that added a member, it has no account.
            let account = ledger
                .find_account(&validator.name)
                .map(|(_, account)| account);
            Authority {
                admin_key: account.map_or(validator.admin_key, |account| account.key),
                status: account.map_or(AccountStatus::Active, |account| account.status.clone()),
            }
        });
        self.replace_authorities(accounts.collect())
    }

    /// Writes the former administrative keys if there is a new one. It syncs, so the caller must hold no lock.
    pub fn store_admin_keys(&self) {
        if self.has_unstored_key.swap(false, Relaxed)
            && let Some(path) = &self.admin_keys_path
        {
            let histories = self.admin_key_histories.read().clone();
            if let Err(error) = write_checksummed(path, ADMIN_KEYS_FILE_VERSION, &histories) {
                tracing::warn!(%error, "cannot store the former administrative keys");
            }
        }
    }

    /// Returns whether `authorities` differ from the previous ones.
    fn replace_authorities(&self, authorities: Vec<Authority>) -> bool {
        let has_changed = authorities != *self.authorities.read();
        if has_changed {
            let mut histories = self.admin_key_histories.read().clone();
            let mut has_new_key = false;
            for (history, authority) in histories.iter_mut().zip(&authorities) {
                has_new_key |= !history.contains(&authority.admin_key);
                push_admin_key(history, authority.admin_key);
            }
            *self.admin_key_histories.write() = histories;
            *self.authorities.write() = authorities;
            self.has_unstored_key.fetch_or(has_new_key, Relaxed);
        }
        has_changed
    }

    /// Returns, by member, the connected credential that expires first.
    pub fn list_first_expiries(&self) -> BTreeMap<String, CredentialExpiry> {
        let mut expiries = BTreeMap::new();
        let known = self.known.lock();
        let connected = known
            .values()
            .filter(|principal| Arc::strong_count(principal) > 1);
        let grants = connected.filter_map(|principal| principal.get_grant());
        for grant in grants.filter(|grant| grant.expires_at_ms != u64::MAX) {
            let expiry = CredentialExpiry {
                expires_at_ms: grant.expires_at_ms,
                serial: grant.serial,
            };
            let first = expiries.entry(grant.member.to_string()).or_insert(expiry);
            *first = expiry.min(*first);
        }
        expiries
    }

    /// Denies the known credentials that are no longer valid, and forgets those that are unused.
    pub fn review_credentials(&self) {
        let (now, now_ms) = (self.get_time(), get_unix_time_ms());
        let genesis = self.genesis.read().clone();
        let authorities = self.authorities.read().clone();
        let principals: Vec<_> = self.known.lock().values().cloned().collect();
        for principal in principals {
            let credential = principal.credential.as_ref().expect("it is not anonymous");
            let authority = &authorities[principal.member.index];
            let check_credential = || {
                let grant = credential.certificate.get_grant();
                check_expiry(grant, now_ms)?;
                check_status(&genesis, principal.member.index)?;
                authority.check_revocation(grant)?;
                let key = authority.admin_key;
                if std::mem::replace(&mut *credential.verified_key.lock(), key) != key {
                    let verification = credential.certificate.verify_signer(key);
                    verification.map_err(|error| error.to_string())?;
                }
                Ok(())
            };
            if let Err(reason) = check_credential() {
                _ = principal.denial.set(reason);
            }
        }
        (self.known.lock()).retain(|_, principal| {
            !principal.denial.initialized() && Arc::strong_count(principal) > 1
        });
        (self.usages.lock())
            .retain(|_, usage| Arc::strong_count(usage) > 1 || !usage.quota.is_unused(now));
    }
}

#[cfg(test)]
mod tests {
    use tokio_rustls::rustls::pki_types::pem::PemObject;
    use vatrena_proto::Credential;
    use vatrena_types::testing::{TestNetwork, derive_key, parse_account};

    use super::*;
    use crate::access::quota::Charge;

    fn issue_certificate(network: &TestNetwork) -> CertificateDer<'static> {
        issue_with_key(network, "member-0")
    }

    fn rotate_admin_key(principals: &Principals, key_name: &str) {
        assert!(principals.replace_authorities(vec![Authority {
            admin_key: derive_key(key_name).get_public_key(),
            status: AccountStatus::Active,
        }]));
    }

    fn issue_with_key(network: &TestNetwork, key_name: &str) -> CertificateDer<'static> {
        let chain_id = network.committee.get_chain_id();
        let grant = Grant::create_unrestricted(chain_id, parse_account("member-0"));
        let text = Credential::issue_pem(grant, &[derive_key(key_name)]);
        CertificateDer::from_pem_slice(text.as_bytes()).unwrap()
    }

    #[test]
    fn credential_of_a_rotated_key_is_refused_and_attributed_to_its_member() {
        let network = TestNetwork::new(1);
        let principals = Principals::new(network.genesis.clone().into());
        rotate_admin_key(&principals, "second");
        rotate_admin_key(&principals, "third");
        for (key_name, expected) in [("member-0", true), ("second", true), ("stranger", false)] {
            let certificate = issue_with_key(&network, key_name);
            assert!(principals.authenticate_certificate(&certificate).is_err());
            assert_eq!(
                principals.is_signed_by_member(&certificate),
                expected,
                "{key_name}"
            );
        }
    }

    #[test]
    fn credential_of_an_intermediate_key_is_attributed_after_a_restart() {
        let (network, directory) = (TestNetwork::new(1), tempfile::tempdir().unwrap());
        let open_principals = || {
            Principals::new(network.genesis.clone().into())
                .with_admin_keys_file(directory.path().join("admin-keys"))
        };
        let principals = open_principals();
        rotate_admin_key(&principals, "second");
        rotate_admin_key(&principals, "third");
        principals.store_admin_keys();
        let restarted = open_principals();
        rotate_admin_key(&restarted, "third");
        assert!(
            restarted.is_signed_by_member(&issue_with_key(&network, "second")),
            "the key history does not survive a restart"
        );
        let certificate = issue_with_key(&network, "second");
        assert!(restarted.authenticate_certificate(&certificate).is_err());
    }

    #[test]
    fn all_certificates_of_one_grant_share_its_id_and_quota() {
        let network = TestNetwork::new(1);
        let principals = Principals::new(network.genesis.clone().into());
        let certificate = issue_certificate(&network);
        // The last byte belongs to the self-signature, which the member has not signed.
        let authenticate_copy = |mask: u8| {
            let mut bytes = certificate.to_vec();
            *bytes.last_mut().unwrap() ^= mask;
            principals.authenticate_certificate(&bytes.into()).unwrap()
        };
        let (original, copy) = (authenticate_copy(0), authenticate_copy(1));
        let (id, now) = (original.id, Duration::from_secs(86_400));
        original.in_flight_bytes.fetch_add(7, Relaxed);
        assert_eq!((copy.id, copy.in_flight_bytes.load(Relaxed)), (id, 7));
        (0..500).for_each(|_| original.apply_charge(now, Charge::InvalidSignature));
        drop((original, copy));
        principals.review_credentials();
        assert!(principals.known.lock().is_empty());
        let later_copy = authenticate_copy(2);
        assert!(later_copy.find_signature_exhaustion(now).is_some());
        let other = principals.authenticate_certificate(&issue_certificate(&network));
        let other = other.unwrap();
        assert!(other.id != id && other.find_signature_exhaustion(now).is_none());
    }

    #[test]
    fn a_credentials_debt_is_not_charged_to_its_member() {
        let network = TestNetwork::new(1);
        let principals = Principals::new(network.genesis.clone().into());
        let [debtor, sibling] = [(); 2].map(|()| {
            let principal = principals.authenticate_certificate(&issue_certificate(&network));
            principal.unwrap()
        });
        let now = principals.get_time();
        for charge in [Charge::Failure(60_000), Charge::InvalidSignature] {
            (0..5_000).for_each(|_| debtor.apply_charge(now, charge));
            assert!(debtor.find_exhaustion(now, false).is_some());
            assert_eq!(sibling.find_exhaustion(now, false), None);
        }
    }
}
