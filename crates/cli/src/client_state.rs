//! What a client remembers between commands, in a file beside `client.toml`.
//!
//! Losing the file lets one read be older than an earlier one, and hides the attempts that outlast the
//! deadline of a repetition.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vatrena_types::{AccountId, Digest};

use crate::client_config::write_file;

const STATE_VERSION: u32 = 1;
/// Enough for the next sequences of 300,000 payers.
const MAX_STATE_BYTES: u64 = 16 << 20;
/// An attempt is remembered for this long after its expiry, which allows for a wrong clock.
const ATTEMPT_RETENTION_MS: u64 = 86_400_000;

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
    /// By sequence or id, the expiries of the attempts that have no final outcome.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    attempts: BTreeMap<String, Vec<u64>>,
}

/// The state file. Concurrent commands serialize their updates on a lock file.
pub struct StateFile {
    path: PathBuf,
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
        let path = config_path.with_added_extension("state");
        Self { path, chain_id }
    }

    /// Returns the greatest height that a command has seen.
    pub fn read_high_water_mark(&self) -> Result<u64> {
        Ok(self.read_state()?.high_water_mark)
    }

    pub fn raise_high_water_mark(&self, height: u64) -> Result<()> {
        self.update_state(|state| state.high_water_mark = state.high_water_mark.max(height))
    }

    /// Returns a sequence that no other command of this client gets, or `None` if `payer` has no run.
    ///
    /// Each client counts up from its own random start, so clients that share an account need no
    /// coordination, and each adds one range to the account's state.
    pub fn reserve_sequence(&self, payer: AccountId) -> Result<Option<u64>> {
        self.update_state(|state| {
            let next_sequence = state.next_sequences.get_mut(&payer)?;
            Some(std::mem::replace(next_sequence, *next_sequence + 1))
        })
    }

    /// Replaces the run of `payer` by one with a random start, and reserves its first sequence.
    pub fn start_sequences(&self, payer: AccountId) -> Result<u64> {
        let sequence = derive_first_sequence(rand::random());
        self.update_state(|state| state.next_sequences.insert(payer, sequence + 1))?;
        Ok(sequence)
    }

    /// Records an attempt with `claims` that expires at `expires_at_ms`. Returns the latest expiry of all
    /// attempts with one of them.
    pub fn record_attempt(&self, claims: &[String], expires_at_ms: u64) -> Result<u64> {
        self.update_state(|state| {
            claims.iter().fold(expires_at_ms, |latest_ms, claim| {
                let expiries_ms = state.attempts.entry(claim.clone()).or_default();
                expiries_ms.push(expires_at_ms);
                expiries_ms.iter().copied().fold(latest_ms, u64::max)
            })
        })
    }

    /// Forgets one attempt of [`Self::record_attempt`], whose outcome is final, and all that are long expired.
    pub fn remove_attempt(&self, claims: &[String], expires_at_ms: u64) -> Result<()> {
        let cutoff_ms = vatrena_node::get_unix_time_ms().saturating_sub(ATTEMPT_RETENTION_MS);
        self.update_state(|state| {
            state.attempts.retain(|claim, expiries_ms| {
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

    /// Abandons the run of `payer`, which may be retired, or in use by a copy of this state file.
    pub fn reset_sequences(&self, payer: AccountId) -> Result<()> {
        self.update_state(|state| state.next_sequences.retain(|&account, _| account != payer))
    }

    /// Reads the state. The state of another network counts as none.
    fn read_state(&self) -> Result<State> {
        let parse_file = || -> Result<Option<State>> {
            let state: State = match read_state_text(&self.path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                text => toml::from_str(&text?)?,
            };
            let version = state.version;
            ensure!(
                version == STATE_VERSION,
                "version is {version}, expected {STATE_VERSION}"
            );
            Ok((state.chain_id == self.chain_id).then_some(state))
        };
        let state = parse_file().with_context(|| {
            format!(
                "cannot use {}; delete it to reset the client",
                self.path.display()
            )
        })?;
        Ok(state.unwrap_or_else(|| State {
            version: STATE_VERSION,
            chain_id: self.chain_id,
            ..State::default()
        }))
    }

    fn update_state<T>(&self, apply_change: impl FnOnce(&mut State) -> T) -> Result<T> {
        let _lock = lock_client_files(&self.path)?;
        let previous_state = self.read_state()?;
        let mut state = previous_state.clone();
        let result = apply_change(&mut state);
        if state != previous_state {
            write_file(&self.path, toml::to_string(&state)?.as_bytes())?;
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
        state_file.start_sequences(parse_account("alice")).unwrap();
        let sequences: BTreeSet<u64> = std::thread::scope(|scope| {
            let update_state = |height| {
                scope.spawn(move || {
                    state_file.raise_high_water_mark(height).unwrap();
                    state_file
                        .reserve_sequence(parse_account("alice"))
                        .unwrap()
                        .unwrap()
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
