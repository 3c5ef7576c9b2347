//! What a client remembers between commands, in a file of its state directory.
//!
//! Losing it lets one read be older than an earlier one, and starts new runs of sequences.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, Once};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use vatrena_runtime::{ThreadHandle, spawn_thread};
use vatrena_sender::output_file::write_file;
use vatrena_types::{AccountId, Digest, Transaction};

use crate::output::warn_once;

const STATE_VERSION: u32 = 1;
/// Enough for the next sequences of 300,000 payers.
const MAX_STATE_BYTES: u64 = 16 << 20;
/// Two copies of a state file generate the same sequence with a probability of one in this many.
const MAX_SEQUENCE_STRIDE: u32 = 1 << 22;
/// A sequence is taken to belong to a run if it is at most this far below the run's next one.
const MAX_RUN_DISTANCE: u64 = 1 << 36;

/// Where runs of generated sequences start. They stay clear of sequences that users count from 1,
/// and within the 15 digits that a spreadsheet or a JSON number holds exactly.
const GENERATED_SEQUENCES: Range<u64> = 100_000_000_000_000..999_000_000_000_000;

/// Starts the nonce of the first attempt under a generated sequence. A retry has a wholly random nonce.
const FIRST_NONCE_PREFIX: &[u8] = b"first:";
/// The most first attempts without an outcome that are remembered.
const MAX_FIRST_ATTEMPTS: usize = 4_096;

/// Returns the nonce of the first attempt under a generated sequence.
pub fn create_first_nonce() -> [u8; 16] {
    let mut nonce: [u8; 16] = rand::random();
    nonce[..FIRST_NONCE_PREFIX.len()].copy_from_slice(FIRST_NONCE_PREFIX);
    nonce
}

fn draw_skipped_count() -> u32 {
    rand::random_range(0..MAX_SEQUENCE_STRIDE)
}

/// Maps a uniformly distributed `seed` to the first sequence of a run.
pub fn derive_first_sequence(seed: u64) -> u64 {
    GENERATED_SEQUENCES.start + seed % (GENERATED_SEQUENCES.end - GENERATED_SEQUENCES.start)
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct State {
    version: u32,
    /// See [`vatrena_types::Genesis::compute_history_id`].
    #[serde(rename = "chain_id")]
    history_id: Digest,
    high_water_mark: u64,
    next_sequences: BTreeMap<AccountId, u64>,
    /// How many sequences each payer's last generated one has skipped.
    #[serde(default)]
    skipped_counts: BTreeMap<AccountId, u32>,
}

/// A first attempt that has ended without an outcome. Release 0.6.0 accepts no further field in [`State`], so these
/// are in a second file.
#[derive(Serialize, Deserialize)]
struct FirstAttempt {
    history_id: Digest,
    payer: AccountId,
    sequence: u64,
    nonce: [u8; 16],
}

/// A transaction's sequence, and how many unused ones below it the transaction skips.
#[derive(Clone, Copy, Debug)]
pub struct SequenceStep {
    pub sequence: u64,
    pub skipped_count: u32,
}

/// Concurrent commands serialize their updates on a lock file.
pub struct StateFile {
    path: PathBuf,
    history_id: Digest,
    lock_timeout: Duration,
    has_warned: Once,
}

/// Opens the lock file, which may belong to another user: `flock` needs no write access on a local file system.
fn open_lock_file(path: &Path) -> std::io::Result<File> {
    let directory = std::path::absolute(path)?.with_file_name("");
    std::fs::create_dir_all(&directory)?;
    match File::create_new(path) {
        Ok(file) => {
            // Only root succeeds, and so leaves no lock that the directory's owner cannot open.
            let metadata = directory.metadata()?;
            _ = fchown(&file, Some(metadata.uid()), Some(metadata.gid()));
            Ok(file)
        }
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            let writable = File::options().write(true).open(path);
            writable.or_else(|_| File::open(path))
        }
        Err(error) => Err(error),
    }
}

/// Locks the state files of a client, one of which is at `path`, until the result is dropped.
/// Fails after `timeout`, since the holder may be stopped.
pub fn lock_client_files(path: &Path, timeout: Duration) -> Result<File> {
    /// The lock files for which a thread is still queued after its timeout.
    static OVERDUE_WAITERS: Mutex<Vec<(PathBuf, ThreadHandle<()>)>> = Mutex::new(Vec::new());

    let lock_path = path.with_extension("lock");
    let lock_waiters = || {
        OVERDUE_WAITERS
            .lock()
            .expect("no holder of the lock panics")
    };
    let create_error = || {
        anyhow!("other commands have held it for {timeout:?}; resume or end any that is stopped")
    };
    let acquire_lock = || -> Result<File> {
        let file = open_lock_file(&lock_path)?;
        if file.try_lock().is_ok() {
            return Ok(file);
        }
        lock_waiters().retain(|(_, thread)| !thread.is_finished());
        if lock_waiters().iter().any(|(other, _)| *other == lock_path) {
            return Err(create_error());
        }
        // Only a blocking call is queued. After the timeout, the thread drops the lock as soon as it gets it.
        let (sender, receiver) = std::sync::mpsc::channel();
        let thread = spawn_thread("lock-waiter", move || {
            _ = sender.send(file.lock().map(|()| file))
        })?;
        let Ok(result) = receiver.recv_timeout(timeout) else {
            lock_waiters().push((lock_path.clone(), thread));
            return Err(create_error());
        };
        _ = thread.join();
        Ok(result?)
    };
    acquire_lock().with_context(|| format!("cannot lock {}", lock_path.display()))
}

impl StateFile {
    pub fn new(state_prefix: &Path, history_id: Digest, lock_timeout: Duration) -> Self {
        Self {
            path: state_prefix.with_added_extension("state"),
            history_id,
            lock_timeout,
            has_warned: Once::new(),
        }
    }

    /// Returns the greatest height that a command has seen.
    pub fn read_high_water_mark(&self) -> Result<u64> {
        Ok(self.read_state()?.high_water_mark)
    }

    /// Stores `height` if it is the greatest. A failure is only a warning.
    pub fn raise_high_water_mark(&self, height: u64) {
        let result =
            self.update_state(|state| state.high_water_mark = state.high_water_mark.max(height));
        let advice = "the verified height is not stored; state_directory of the configuration selects another directory";
        warn_once(&self.has_warned, result.context(advice));
    }

    /// Returns a sequence that no other command of this client gets.
    ///
    /// Each client counts up from its own random start, so clients that share an account need no
    /// coordination, and each adds one range to the account's state.
    ///
    /// The state file may be a copy, whose original has handed out further sequences. So each step has a
    /// random length. Unless the network `can_skip` sequences, each one starts a new run instead.
    pub fn reserve_sequence(&self, payer: AccountId, can_skip: bool) -> Result<SequenceStep> {
        self.update_state(|state| {
            let next_sequence = state.next_sequences.get(&payer).copied();
            let (first, skipped_count) = match next_sequence {
                Some(next) if can_skip && GENERATED_SEQUENCES.contains(&next) => {
                    (next, draw_skipped_count())
                }
                _ => (derive_first_sequence(rand::random()), 0),
            };
            let sequence = first + u64::from(skipped_count);
            state.next_sequences.insert(payer, sequence + 1);
            state.skipped_counts.insert(payer, skipped_count);
            SequenceStep { sequence, skipped_count }
        })
        .context("cannot generate a sequence; pass --sequence, or set state_directory of the configuration to a writable directory")
    }

    /// Returns the step of a `sequence` that the user has passed, which may be the last generated one.
    pub fn find_step(&self, payer: AccountId, sequence: u64) -> Result<SequenceStep> {
        let state = self.read_state()?;
        let is_generated = state.next_sequences.get(&payer).copied() == sequence.checked_add(1);
        let skipped_count = state.skipped_counts.get(&payer).filter(|_| is_generated);
        Ok(SequenceStep {
            sequence,
            skipped_count: skipped_count.copied().unwrap_or(0),
        })
    }

    /// Abandons the run that has yielded `sequence`, unless a concurrent command has replaced it. The run
    /// may be retired, or in use by a snapshot of this state file.
    pub fn reset_sequences(&self, payer: AccountId, sequence: u64) -> Result<()> {
        let next_range = sequence..=sequence.saturating_add(MAX_RUN_DISTANCE);
        self.update_state(|state| {
            (state.next_sequences)
                .retain(|&account, next| account != payer || !next_range.contains(next))
        })
    }

    /// Remembers the `nonce` of a first attempt whose outcome is unknown, for [`Self::is_foreign_first_attempt`].
    pub fn record_first_attempt(
        &self,
        payer: AccountId,
        sequence: u64,
        nonce: [u8; 16],
    ) -> Result<()> {
        let _lock = lock_client_files(&self.path, self.lock_timeout)?;
        let mut attempts = self.read_first_attempts()?;
        attempts.truncate(MAX_FIRST_ATTEMPTS - 1);
        let attempt = FirstAttempt {
            history_id: self.history_id,
            payer,
            sequence,
            nonce,
        };
        attempts.insert(0, attempt);
        write_file(&self.get_attempts_path(), &serde_json::to_vec(&attempts)?)
    }

    /// Returns whether `holder` is the first attempt under a generated sequence, and this client has generated
    /// that sequence for another one. The holder is then the payment of a copy of the state, however equal the two are.
    pub fn is_foreign_first_attempt(&self, holder: &Transaction) -> Result<bool> {
        let body = holder.get_body();
        let is_other_attempt = |attempt: &FirstAttempt| {
            (attempt.history_id, attempt.payer, attempt.sequence)
                == (self.history_id, body.payer, body.sequence)
                && attempt.nonce != holder.get_nonce()
        };
        Ok(holder.get_nonce().starts_with(FIRST_NONCE_PREFIX)
            && self.read_first_attempts()?.iter().any(is_other_attempt))
    }

    fn get_attempts_path(&self) -> PathBuf {
        self.path.with_extension("attempts")
    }

    /// The newest come first.
    fn read_first_attempts(&self) -> Result<Vec<FirstAttempt>> {
        let path = self.get_attempts_path();
        let parse_file = || match read_state_text(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(Vec::new()),
            text => Ok(serde_json::from_str(&text?)?),
        };
        parse_file().with_context(|| format!("cannot use {}; delete it", path.display()))
    }

    /// The file of another network, or from before a recovery, counts as none.
    fn read_state(&self) -> Result<State> {
        let parse_file = || -> Result<Option<State>> {
            let state: State = match read_state_text(&self.path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                text => toml::from_str(&text?)?,
            };
            ensure!(
                state.version == STATE_VERSION,
                "version is {}, expected {STATE_VERSION}",
                state.version
            );
            Ok((state.history_id == self.history_id).then_some(state))
        };
        let state = parse_file().with_context(|| {
            format!(
                "cannot use {}; delete it to reset the client",
                self.path.display()
            )
        })?;
        Ok(state.unwrap_or_else(|| State {
            version: STATE_VERSION,
            history_id: self.history_id,
            ..State::default()
        }))
    }

    fn update_state<T>(&self, apply_change: impl FnOnce(&mut State) -> T) -> Result<T> {
        let _lock = lock_client_files(&self.path, self.lock_timeout)?;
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

    use vatrena_types::testing::parse_account;

    use super::*;

    /// Commands that poll for the lock have no order, so some starve.
    #[test]
    fn a_waiting_command_is_in_the_queue_of_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("client.toml.state");
        let lock = lock_client_files(&path, Duration::ZERO).unwrap();
        let inode_field = format!(":{} ", lock.metadata().unwrap().ino());
        let waiter = std::thread::spawn(move || lock_client_files(&path, Duration::from_secs(60)));
        let is_queued = || {
            (std::fs::read_to_string("/proc/locks").unwrap().lines())
                .any(|line| line.contains("-> FLOCK") && line.contains(&inode_field))
        };
        while !is_queued() {
            assert!(!waiter.is_finished(), "the waiter was never queued");
            std::thread::sleep(Duration::from_millis(10));
        }
        drop(lock);
        waiter.join().unwrap().unwrap();
    }

    #[test]
    fn repeated_timeouts_keep_one_descriptor() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().canonicalize().unwrap().join("client.lock");
        let _lock = lock_client_files(&path, Duration::ZERO).unwrap();
        for _ in 0..5 {
            lock_client_files(&path, Duration::from_millis(1)).unwrap_err();
        }
        let descriptor_count = (std::fs::read_dir("/proc/self/fd").unwrap().flatten())
            .filter(|entry| entry.path().read_link().is_ok_and(|target| target == path))
            .count();
        assert_eq!(descriptor_count, 2, "expected the holder and one waiter");
    }

    #[test]
    fn concurrent_updates_lose_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let config_path = directory.path().join("client.toml");
        let state_file = &StateFile::new(&config_path, Digest::ZERO, Duration::MAX);
        let mut steps: Vec<_> = std::thread::scope(|scope| {
            let update_state = |height| {
                scope.spawn(move || {
                    state_file.raise_high_water_mark(height);
                    state_file
                        .reserve_sequence(parse_account("alice"), true)
                        .unwrap()
                })
            };
            let threads: Vec<_> = (1..=16).rev().map(update_state).collect();
            threads
                .into_iter()
                .map(|thread| thread.join().unwrap())
                .collect()
        });
        steps.sort_by_key(|step| step.sequence);
        for [previous, next] in steps.array_windows() {
            assert_eq!(
                previous.sequence + 1 + u64::from(next.skipped_count),
                next.sequence
            );
        }
        assert_eq!(state_file.read_high_water_mark().unwrap(), 16);

        let other_network = StateFile::new(&config_path, Digest([1; 32]), Duration::MAX);
        assert_eq!(other_network.read_high_water_mark().unwrap(), 0);
    }

    /// A known issue: a retry on another machine then gets the outcome of the copy's equal payment. So many draws
    /// are all distinct with a probability of 10^-129.
    #[test]
    #[should_panic(expected = "two copies have one sequence")]
    fn copies_of_a_state_never_draw_the_same_sequence() {
        let mut counts = std::collections::BTreeSet::new();
        for _ in 0..50_000 {
            assert!(
                counts.insert(draw_skipped_count()),
                "two copies have one sequence"
            );
        }
    }
}
