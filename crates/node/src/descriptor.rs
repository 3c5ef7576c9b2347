//! Member descriptors, and the genesis file that follows from them.
//!
//! A descriptor is signed by every signing key that it lists. That proves possession of the keys and
//! detects changes in transit; that it comes from the named bank is for the members to confirm.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vatrena_keys::SigningKey;
use vatrena_types::{
    Currency, GENESIS_VERSION, Genesis, MemberProfile, MessageSigner, Parameters, PublicKey,
    Signature, Validator, encode,
};

/// Version 2 adds the profile, version 3 the transport key, and version 4 the encryption key.
const DESCRIPTOR_VERSION: u32 = 4;
const DOMAIN: &str = "vatrena/1/descriptor";

/// What one member contributes to the genesis file.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    version: u32,
    /// By the validator key, the administrative key, each issuer key and the transport key, in that order.
    signatures: Vec<Signature>,
    pub validator: Validator,
    /// The routing ids, the account prefixes and the limit that this member asks for.
    #[serde(rename = "member")]
    profile: Option<MemberProfile>,
    /// The currencies that this member issues.
    #[serde(rename = "currency", default, skip_serializing_if = "Vec::is_empty")]
    pub currencies: Vec<Currency>,
}

impl Descriptor {
    /// Signs with `keys`: the validator key, the administrative key, each issuer key and the transport key.
    pub fn sign_fields(
        validator: Validator,
        profile: MemberProfile,
        currencies: Vec<Currency>,
        keys: &[SigningKey],
    ) -> Result<Self> {
        let mut descriptor = Self {
            version: DESCRIPTOR_VERSION,
            signatures: Vec::new(),
            validator,
            profile: Some(profile),
            currencies,
        };
        let message = descriptor.encode_signed_fields();
        let signatures = keys
            .iter()
            .map(|key| key.try_sign_message(DOMAIN, &message));
        descriptor.signatures = signatures.collect::<Result<_, _>>()?;
        Ok(descriptor)
    }

    /// Reads and verifies a descriptor.
    pub fn read_file(path: &Path) -> Result<Self> {
        let parse_file = || -> Result<Self> {
            let descriptor: Self =
                vatrena_types::parse_toml(&vatrena_storage::read_bounded_text(path)?)?;
            descriptor.verify_signatures()?;
            Ok(descriptor)
        };
        parse_file().with_context(|| format!("cannot use descriptor {}", path.display()))
    }

    pub fn get_profile(&self) -> MemberProfile {
        (self.profile.clone()).unwrap_or_else(|| MemberProfile::new(self.validator.name))
    }

    fn verify_signatures(&self) -> Result<()> {
        let version = self.version;
        ensure!(
            (1..=DESCRIPTOR_VERSION).contains(&version),
            "version is {version}, expected 1 to {DESCRIPTOR_VERSION}"
        );
        let name = self.validator.name;
        ensure!(
            self.get_profile().name == name,
            "its profile is not that of {name}"
        );
        let issuer_keys = self.currencies.iter().map(|currency| currency.issuer_key);
        let mut keys: Vec<PublicKey> = vec![self.validator.key, self.validator.admin_key];
        keys.extend(issuer_keys.chain(self.validator.transport_key));
        let (key_count, signature_count) = (keys.len(), self.signatures.len());
        ensure!(
            key_count == signature_count,
            "it has {signature_count} signatures for {key_count} keys"
        );
        let message = self.encode_signed_fields();
        for (key, signature) in keys.iter().zip(&self.signatures) {
            ensure!(
                !key.has_small_order(),
                "key {key} has small order, so anyone can sign for it"
            );
            ensure!(
                key.verify_message(DOMAIN, &message, signature),
                "the signature of key {key} is not valid; the file was changed after it was signed"
            );
        }
        Ok(())
    }

    fn encode_signed_fields(&self) -> Vec<u8> {
        let validator = &self.validator;
        // The encoding of a validator omits its addresses.
        let addresses = validator.get_addresses();
        let mut message = encode(&(self.version, validator, addresses, &self.currencies));
        message.extend(self.profile.iter().flat_map(encode));
        message.extend(validator.transport_key.iter().flat_map(encode));
        message.extend(validator.encryption_key.iter().flat_map(encode));
        message
    }
}

/// Reads and verifies descriptors, and returns them in committee order, that is, sorted by name.
pub fn read_descriptors(paths: &[PathBuf]) -> Result<Vec<Descriptor>> {
    let descriptors = paths.iter().map(|path| Descriptor::read_file(path));
    let mut descriptors = descriptors.collect::<Result<Vec<_>>>()?;
    descriptors.sort_by_key(|descriptor| descriptor.validator.name);
    Ok(descriptors)
}

/// Builds the genesis of `descriptors`, which are in committee order.
pub fn assemble_genesis(
    name: String,
    parameters: Parameters,
    descriptors: Vec<Descriptor>,
) -> Result<Genesis> {
    let mut genesis = Genesis {
        version: GENESIS_VERSION,
        name,
        accounts_sha256: None,
        parameters,
        currencies: Vec::new(),
        validators: Vec::new(),
        members: Vec::new(),
        recoveries: Default::default(),
        epoch: Default::default(),
    };
    for descriptor in descriptors {
        genesis.members.push(descriptor.get_profile());
        genesis.validators.push(descriptor.validator);
        genesis.currencies.extend(descriptor.currencies);
    }
    ensure!(
        !genesis.currencies.is_empty(),
        "no member issues a currency; one must run `vatrena member init` with --issue"
    );
    genesis.validate_fields()?;
    genesis.check_addresses()?;
    let mut addresses = std::collections::BTreeSet::new();
    for validator in &genesis.validators {
        for address in validator.get_addresses() {
            ensure!(
                addresses.insert(address),
                "{} uses address {address}, which is already taken",
                validator.name
            );
        }
    }
    Ok(genesis)
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::{TestNetwork, derive_key};

    use super::*;

    fn create_descriptor() -> Descriptor {
        let mut genesis = TestNetwork::new(1).genesis;
        let keys = ["validator-0", "member-0", "issuer-eur", "transport-0"]
            .map(|name| derive_key(name).into());
        let mut validator = genesis.validators.remove(0);
        validator.transport_key = Some(derive_key("transport-0").get_public_key());
        let profile = MemberProfile::new(validator.name);
        Descriptor::sign_fields(validator, profile, genesis.currencies, &keys).unwrap()
    }

    #[test]
    fn signatures_cover_addresses_profile_and_currencies() {
        create_descriptor().verify_signatures().unwrap();
        let changes: [fn(&mut Descriptor); 8] = [
            |descriptor| {
                descriptor.validator.encryption_key = Some(vatrena_types::EncryptionKey([9; 32]))
            },
            |descriptor| {
                descriptor.validator.transport_key = None;
                descriptor.signatures.pop();
            },
            |descriptor| descriptor.profile = None,
            |descriptor| descriptor.profile.as_mut().unwrap().max_accounts += 1,
            |descriptor| descriptor.validator.bulk_address.push('1'),
            |descriptor| descriptor.currencies[0].decimals = 3,
            |descriptor| descriptor.currencies.clear(),
            |descriptor| descriptor.signatures.truncate(1),
        ];
        for apply_change in changes {
            let mut descriptor = create_descriptor();
            apply_change(&mut descriptor);
            descriptor.verify_signatures().unwrap_err();
        }
    }

    #[test]
    fn refuses_a_small_order_key() {
        let mut descriptor = create_descriptor();
        descriptor.validator.key = PublicKey([0; 32]);
        let error = descriptor.verify_signatures().unwrap_err();
        assert!(error.to_string().contains("small order"), "{error}");
    }
}
