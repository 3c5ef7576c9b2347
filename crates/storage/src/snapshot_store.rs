//! Certified snapshots of the accounts, which bound the replay at start-up.
//!
//! A file is a version byte, a state certificate and the accounts. It has no checksum: the loader
//! verifies the certificate and recomputes the state root, which covers every other byte.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, Result, bail, ensure};
use borsh::BorshSerialize;
use vatrena_ledger::{AccountState, Ledger, StateTree};
use vatrena_types::{Committee, StateCertificate, decode};

use crate::{create_directory, sync_directory};

/// Version 2 adds the members' records; a file of version 1 is a valid one without any.
const FORMAT_VERSION: u8 = 2;
const CURRENT_FILE: &str = "current";
/// Used if the current snapshot is corrupt.
const PREVIOUS_FILE: &str = "previous";
const TEMPORARY_FILE: &str = "incomplete";

/// Above the size of a typical encoded account.
const ESTIMATED_ACCOUNT_BYTES: usize = 160;
/// A snapshot is synced in small steps with pauses, so it never holds up the write-ahead log's sync.
const WRITE_STEP_BYTES: usize = 1 << 20;
const WRITE_PAUSE: Duration = Duration::from_millis(10);

pub struct Snapshot {
    pub certificate: Arc<StateCertificate>,
    pub ledger: Ledger,
    pub tree: StateTree,
}

/// Returns the newest valid snapshot at or below `max_height`.
pub fn load_snapshot(directory: &Path, committee: &Committee, max_height: u64) -> Option<Snapshot> {
    [CURRENT_FILE, PREVIOUS_FILE].into_iter().find_map(|name| {
        let path = directory.join(name);
        let snapshot = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            contents => contents
                .map_err(Into::into)
                .and_then(|contents| decode_snapshot(contents, committee, max_height)),
        };
        snapshot
            .inspect_err(
                |error| tracing::warn!(path = %path.display(), "ignoring the snapshot: {error:#}"),
            )
            .ok()
    })
}

pub fn decode_snapshot(
    contents: Vec<u8>,
    committee: &Committee,
    max_height: u64,
) -> Result<Snapshot> {
    let [1..=FORMAT_VERSION, encoding @ ..] = &contents[..] else {
        bail!("its format version is not between 1 and {FORMAT_VERSION}");
    };
    let (certificate, accounts): (Arc<StateCertificate>, Vec<AccountState>) = decode(encoding)?;
    drop(contents);
    certificate.verify_quorum(committee)?;
    let height = certificate.statement.height;
    ensure!(
        height <= max_height,
        "it is at height {height}, but the result store ends at height {max_height}"
    );
    let tree = StateTree::new(&accounts);
    ensure!(
        tree.get_root() == certificate.statement.accounts_root,
        "its accounts do not match the certified state root"
    );
    Ok(Snapshot {
        certificate,
        ledger: Ledger::from_accounts(accounts)?,
        tree,
    })
}

pub fn encode_snapshot(certificate: &StateCertificate, accounts: &[AccountState]) -> Vec<u8> {
    let mut contents = Vec::with_capacity(accounts.len() * ESTIMATED_ACCOUNT_BYTES);
    (FORMAT_VERSION, certificate, accounts)
        .serialize(&mut contents)
        .expect("writing to a vector succeeds");
    contents
}

/// Durably replaces the current snapshot with `contents`. It stops pausing once `is_urgent` returns true.
pub fn write_snapshot(
    directory: &Path,
    contents: &[u8],
    is_urgent: impl Fn() -> bool,
) -> Result<()> {
    create_directory(directory)?;
    replace_files(directory, contents, is_urgent)
        .with_context(|| format!("cannot write a snapshot in {}", directory.display()))?;
    Ok(sync_directory(directory)?)
}

fn replace_files(
    directory: &Path,
    contents: &[u8],
    is_urgent: impl Fn() -> bool,
) -> io::Result<()> {
    let [temporary, current, previous] =
        [TEMPORARY_FILE, CURRENT_FILE, PREVIOUS_FILE].map(|name| directory.join(name));
    let mut file = File::create(&temporary)?;
    for step in contents.chunks(WRITE_STEP_BYTES) {
        file.write_all(step)?;
        file.sync_data()?;
        if !is_urgent() {
            std::thread::sleep(WRITE_PAUSE);
        }
    }
    if current.exists() {
        fs::rename(&current, previous)?;
    }
    fs::rename(temporary, current)
}

#[cfg(test)]
mod tests {
    use vatrena_ledger::create_state_header;
    use vatrena_types::{
        BlockHeader,
        testing::{TestNetwork, extend_block},
    };

    use super::*;

    #[test]
    fn refuses_a_snapshot_with_any_byte_changed() {
        let network = TestNetwork::new(1);
        let mut accounts = Ledger::create_genesis(&network.genesis, None)
            .unwrap()
            .get_accounts()
            .to_vec();
        [1, 2, 5, 9]
            .into_iter()
            .for_each(|sequence| accounts[0].sequences.insert_sequence(sequence));
        let block = extend_block(&BlockHeader::create_genesis(&network.committee), &[]);
        let certificate = network.certify_statement(create_state_header(
            &block,
            StateTree::new(&accounts).get_root(),
        ));
        let contents = encode_snapshot(&certificate, &accounts);

        let snapshot = decode_snapshot(contents.clone(), &network.committee, 1).unwrap();
        assert_eq!(snapshot.ledger.get_accounts(), accounts);
        assert!(decode_snapshot(contents.clone(), &network.committee, 0).is_err());
        assert!(decode_snapshot(contents.clone(), &TestNetwork::new(2).committee, 1).is_err());
        for offset in 0..contents.len() {
            assert!(decode_snapshot(contents[..offset].to_vec(), &network.committee, 1).is_err());
            for mask in [1, 2, 0x80] {
                let mut changed = contents.clone();
                changed[offset] ^= mask;
                assert!(
                    decode_snapshot(changed, &network.committee, 1).is_err(),
                    "offset {offset}"
                );
            }
        }
    }
}
