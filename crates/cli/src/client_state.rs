//! What a client remembers between commands, in two files beside `client.toml`.
//!
//! Losing them lets one read be older than an earlier one, and hides the attempts that outlast the
//! deadline of a repetition.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vatrena_types::{AccountId, Digest};

use crate::client_config::write_file;

const STATE_VERSION: u32 = 1;
/// Enough for the next sequences of 300,000 payers.
const MAX_STATE_BYTES: u64 = 16 << 20;
/// An attempt is remembered for this long after its expiry, which allows for a wrong clock.
const ATTEMPT_RETENTION_MS: u64 = 86_400_000;
/// The claim of an attempt that stands for rows of a payment file, which are too many to record.
pub const ANY_CLAIM: &str = "*";
/// A sequence is taken to belong to a run if it is at most this far below the run's next one.
const MAX_SEQUENCES_IN_FLIGHT: u64 = 1 << 20;

/// Where runs of generated sequences start. They stay clear of sequences that users count from 1,
/// and within the 15 digits that a spreadsheet or a JSON number holds exactly.
const GENERATED_SEQUENCES: Range<u64> = 100_000_000_000_000..999_000_000_000_000;

/// Maps a uniformly distributed `seed` to the first sequence of a run.
pub fn derive_first_sequence(seed: u64) -> u64 {
    GENERATED_SEQUENCES.start + seed % (GENERATED_SEQUENCES.end - GENERATED_SEQUENCES.start)
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct State {
    version: u32,
    chain_id: Digest,
    high_water_mark: u64,
    next_sequences: BTreeMap<AccountId, u64>,
}

/// The content of `client.toml.attempts`. Versions up to 0.4.0 refuse further fields in [`State`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Attempts {
    version: u32,
    chain_id: Digest,
    /// Those of the state file after its last update, if it has a run. A copy of it has others.
    state_timestamps: Option<FileTimestamps>,
    /// By sequence or id, the expiries of the attempts that have no final outcome.
    expiries_ms: BTreeMap<String, Vec<u64>>,
}

impl Attempts {
    fn find_latest_expiry_ms(&self, claims: &[String]) -> u64 {
        (claims.iter().map(String::as_str).chain([ANY_CLAIM]))
            .filter_map(|claim| self.expiries_ms.get(claim))
            .flatten()
            .copied()
            .fold(0, u64::max)
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct FileTimestamps {
    created_at: Option<SystemTime>,
    modified_at: Option<SystemTime>,
}

/// The state file and the attempts file. Concurrent commands serialize their updates on a lock file.
pub struct StateFile {
    path: PathBuf,
    attempts_path: PathBuf,
    chain_id: Digest,
}

/// Locks the files beside a `client.toml`, one of which is at `path`, until the result is dropped.
pub fn lock_client_files(path: &Path) -> Result<File> {
    let lock_path = path.with_extension("lock");
    File::create(&lock_path)
        .and_then(|file| file.lock().map(|()| file))
        .with_context(|| format!("cannot lock {}", lock_path.display()))
}

impl StateFile {
    pub fn new(config_path: &Path, chain_id: Digest) -> Self {
        Self {
            path: config_path.with_added_extension("state"),
            attempts_path: config_path.with_added_extension("attempts"),
            chain_id,
        }
    }

    /// Returns the greatest height that a command has seen.
    pub fn read_high_water_mark(&self) -> Result<u64> {
        Ok(self.read_state()?.high_water_mark)
    }

    pub fn raise_high_water_mark(&self, height: u64) -> Result<()> {
        self.update_state(|state, _| state.high_water_mark = state.high_water_mark.max(height))
    }

    /// Returns a sequence that no other command of this client gets.
    ///
    /// Each client counts up from its own random start, so clients that share an account need no
    /// coordination, and each adds one range to the account's state.
    pub fn reserve_sequence(&self, payer: AccountId) -> Result<u64> {
        self.update_state(|state, _| {
            let next_sequence = (state.next_sequences.entry(payer))
                .or_insert_with(|| derive_first_sequence(rand::random()));
            std::mem::replace(next_sequence, *next_sequence + 1)
        })
    }

    /// Records an attempt with `claims` that expires at `expires_at_ms`. Returns the latest expiry of all
    /// attempts that may have one of them.
    pub fn record_attempt(&self, claims: &[String], expires_at_ms: u64) -> Result<u64> {
        self.update_state(|_, attempts| {
            for claim in claims {
                (attempts.expiries_ms.entry(claim.clone()).or_default()).push(expires_at_ms);
            }
            attempts.find_latest_expiry_ms(claims).max(expires_at_ms)
        })
    }

    /// Returns the latest expiry of the attempts that may have one of `claims`, or 0. It writes nothing.
    pub fn read_latest_expiry_ms(&self, claims: &[String]) -> Result<u64> {
        Ok(self.read_attempts()?.find_latest_expiry_ms(claims))
    }

    /// Forgets one attempt of [`Self::record_attempt`], whose outcome is final, and all that are long expired.
    pub fn remove_attempt(&self, claims: &[String], expires_at_ms: u64) -> Result<()> {
        let cutoff_ms = vatrena_node::get_unix_time_ms().saturating_sub(ATTEMPT_RETENTION_MS);
        self.update_state(|_, attempts| {
            attempts.expiries_ms.retain(|claim, expiries_ms| {
                if claims.contains(claim)
                    && let Some(index) = expiries_ms
                        .iter()
                        .position(|&time_ms| time_ms == expires_at_ms)
                {
                    expiries_ms.swap_remove(index);
                }
                expiries_ms.retain(|&time_ms| time_ms > cutoff_ms);
                !expiries_ms.is_empty()
            })
        })
    }

    /// Abandons the run that has yielded `sequence`, unless a concurrent command has replaced it. The run
    /// may be retired, or in use by a snapshot of this state file.
    pub fn reset_sequences(&self, payer: AccountId, sequence: u64) -> Result<()> {
        let next_range = sequence..=sequence.saturating_add(MAX_SEQUENCES_IN_FLIGHT);
        self.update_state(|state, _| {
            (state.next_sequences)
                .retain(|&account, next| account != payer || !next_range.contains(next))
        })
    }

    fn read_state(&self) -> Result<State> {
        let state = self.read_file(&self.path, |state: &State| (state.version, state.chain_id))?;
        Ok(state.unwrap_or_else(|| State {
            version: STATE_VERSION,
            chain_id: self.chain_id,
            ..State::default()
        }))
    }

    fn read_attempts(&self) -> Result<Attempts> {
        let get_header = |attempts: &Attempts| (attempts.version, attempts.chain_id);
        let attempts = self.read_file(&self.attempts_path, get_header)?;
        Ok(attempts.unwrap_or_else(|| Attempts {
            version: STATE_VERSION,
            chain_id: self.chain_id,
            ..Attempts::default()
        }))
    }

    /// `get_header` returns the version and the chain id. The file of another network counts as none.
    fn read_file<T: DeserializeOwned>(
        &self,
        path: &Path,
        get_header: impl Fn(&T) -> (u32, Digest),
    ) -> Result<Option<T>> {
        let parse_file = || -> Result<Option<T>> {
            let content: T = match read_state_text(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                text => toml::from_str(&text?)?,
            };
            let (version, chain_id) = get_header(&content);
            ensure!(
                version == STATE_VERSION,
                "version is {version}, expected {STATE_VERSION}"
            );
            Ok((chain_id == self.chain_id).then_some(content))
        };
        parse_file().with_context(|| {
            format!(
                "cannot use {}; delete it to reset the client",
                path.display()
            )
        })
    }

    fn read_timestamps(&self) -> Option<FileTimestamps> {
        let metadata = std::fs::metadata(&self.path).ok()?;
        Some(FileTimestamps {
            created_at: metadata.created().ok(),
            modified_at: metadata.modified().ok(),
        })
    }

    fn update_state<T>(
        &self,
        apply_change: impl FnOnce(&mut State, &mut Attempts) -> T,
    ) -> Result<T> {
        let _lock = lock_client_files(&self.path)?;
        let (previous_state, previous_attempts) = (self.read_state()?, self.read_attempts()?);
        let (mut state, mut attempts) = (previous_state.clone(), previous_attempts.clone());
        // The original of a restored or cloned file may have handed out its next sequences. The ledger
        // cannot show that while they are unconsumed.
        if attempts.state_timestamps != self.read_timestamps() {
            state.next_sequences.clear();
        }
        let result = apply_change(&mut state, &mut attempts);
        if state != previous_state {
            write_file(&self.path, toml::to_string(&state)?.as_bytes())?;
        }
        attempts.state_timestamps =
            (self.read_timestamps()).filter(|_| !state.next_sequences.is_empty());
        if attempts != previous_attempts {
            write_file(&self.attempts_path, toml::to_string(&attempts)?.as_bytes())?;
        }
        Ok(result)
    }
}

fn read_state_text(path: &Path) -> std::io::Result<String> {
    let content = vatrena_storage::read_bounded(path, MAX_STATE_BYTES)?;
    String::from_utf8(content).map_err(std::io::Error::other)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use vatrena_types::testing::parse_account;

    use super::*;

    #[test]
    fn concurrent_updates_lose_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let config_path = directory.path().join("client.toml");
        let state_file = &StateFile::new(&config_path, Digest::ZERO);
        let sequences: BTreeSet<u64> = std::thread::scope(|scope| {
            let update_state = |height| {
                scope.spawn(move || {
                    state_file.raise_high_water_mark(height).unwrap();
                    state_file.reserve_sequence(parse_account("alice")).unwrap()
                })
            };
            let threads: Vec<_> = (1..=16).rev().map(update_state).collect();
            threads
                .into_iter()
                .map(|thread| thread.join().unwrap())
                .collect()
        });
        assert_eq!(sequences.len(), 16);
        assert_eq!(sequences.last().unwrap() - sequences.first().unwrap(), 15);
        assert_eq!(state_file.read_high_water_mark().unwrap(), 16);

        let other_network = StateFile::new(&config_path, Digest([1; 32]));
        assert_eq!(other_network.read_high_water_mark().unwrap(), 0);
    }
}
