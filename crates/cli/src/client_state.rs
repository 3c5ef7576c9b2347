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
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use vatrena_runtime::{ThreadHandle, spawn_thread};
use vatrena_types::{AccountId, Digest};

use crate::client_config::write_file;
use crate::output::{warn_on_error, warn_once};

const STATE_VERSION: u32 = 1;
/// Enough for the next sequences of 300,000 payers.
const MAX_STATE_BYTES: u64 = 16 << 20;
/// Its files are in memory only, so no copy or snapshot of a disk has them.
const TOKEN_DIRECTORY: &str = "/dev/shm";
/// A run that is idle for longer may end, which costs its account at most 53 ranges a year.
const MAX_TOKEN_AGE: Duration = Duration::from_secs(7 * 24 * 3600);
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

/// Concurrent commands serialize their updates on a lock file.
pub struct StateFile {
    path: PathBuf,
    chain_id: Digest,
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
    pub fn new(state_prefix: &Path, chain_id: Digest, lock_timeout: Duration) -> Self {
        Self {
            path: state_prefix.with_added_extension("state"),
            chain_id,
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
    /// The state file may be a copy, whose original has handed out the next sequence. The ledger cannot show
    /// that while it is unconsumed. So a run continues only for the command that deletes that sequence's token.
    pub fn reserve_sequence(&self, payer: AccountId) -> Result<u64> {
        self.update_state(|state| {
            let continued_sequence = (state.next_sequences.get(&payer).copied())
                .filter(|&sequence| std::fs::remove_file(self.get_token_path(sequence)).is_ok());
            let sequence =
                continued_sequence.unwrap_or_else(|| derive_first_sequence(rand::random()));
            state.next_sequences.insert(payer, sequence + 1);
            let path = self.get_token_path(sequence + 1);
            warn_on_error(File::create_new(&path).map(drop).with_context(|| {
                format!(
                    "cannot create {}, so the next generated sequence of {payer} starts a new range",
                    path.display()
                )
            }));
            if continued_sequence.is_none()
                && let Ok(created_at) = path.metadata().and_then(|metadata| metadata.modified())
            {
                remove_stale_tokens(Path::new(TOKEN_DIRECTORY), created_at);
            }
            sequence
        })
        .context("cannot generate a sequence; pass --sequence, or set state_directory of the configuration to a writable directory")
    }

    /// The token is an empty file, which exists while `sequence` is the next one of a run on this machine.
    fn get_token_path(&self, sequence: u64) -> PathBuf {
        Path::new(TOKEN_DIRECTORY).join(format!("vatrena-{}-{sequence}", self.chain_id))
    }

    /// Abandons the run that has yielded `sequence`, unless a concurrent command has replaced it. The run
    /// may be retired, or in use by a snapshot of this state file.
    pub fn reset_sequences(&self, payer: AccountId, sequence: u64) -> Result<()> {
        let next_range = sequence..=sequence.saturating_add(MAX_SEQUENCES_IN_FLIGHT);
        self.update_state(|state| {
            (state.next_sequences)
                .retain(|&account, next| account != payer || !next_range.contains(next))
        })
    }

    /// The file of another network counts as none.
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

/// Removes the tokens of any network that are older than [`MAX_TOKEN_AGE`]. Errors are ignored: a token may
/// belong to another user, or a concurrent command may have removed it.
///
/// `now` must be the modification time of a new token: the kernel's clock dates the tokens, and the clock of
/// this process may differ from it.
fn remove_stale_tokens(directory: &Path, now: SystemTime) {
    let is_token_name = |name: &str| {
        (name
            .strip_prefix("vatrena-")
            .and_then(|rest| rest.split_once('-')))
        .is_some_and(|(chain_id, sequence)| {
            chain_id.parse::<Digest>().is_ok() && sequence.parse::<u64>().is_ok()
        })
    };
    for entry in std::fs::read_dir(directory).into_iter().flatten().flatten() {
        if entry.file_name().to_str().is_some_and(is_token_name)
            && let Ok(modified_at) = entry.metadata().and_then(|metadata| metadata.modified())
            && now
                .duration_since(modified_at)
                .is_ok_and(|age| age > MAX_TOKEN_AGE)
        {
            _ = std::fs::remove_file(entry.path());
        }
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
    fn only_stale_tokens_are_removed() {
        let directory = tempfile::tempdir().unwrap();
        // By the clock of this process, every token is decades old.
        let now = SystemTime::UNIX_EPOCH + 10 * MAX_TOKEN_AGE;
        let paths = [
            (format!("vatrena-{}-1", Digest::ZERO), 2 * MAX_TOKEN_AGE),
            (format!("vatrena-{}-2", Digest::ZERO), MAX_TOKEN_AGE / 2),
            ("vatrena-run-3".to_owned(), 2 * MAX_TOKEN_AGE),
        ]
        .map(|(name, age)| {
            let path = directory.path().join(name);
            let file = File::create(&path).unwrap();
            file.set_modified(now - age).unwrap();
            path
        });
        remove_stale_tokens(directory.path(), now);
        assert_eq!(paths.map(|path| path.exists()), [false, true, true]);
    }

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
        let sequences: BTreeSet<u64> = std::thread::scope(|scope| {
            let update_state = |height| {
                scope.spawn(move || {
                    state_file.raise_high_water_mark(height);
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

        let other_network = StateFile::new(&config_path, Digest([1; 32]), Duration::MAX);
        assert_eq!(other_network.read_high_water_mark().unwrap(), 0);
    }
}
