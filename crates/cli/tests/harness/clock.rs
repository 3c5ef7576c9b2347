//! Moves the clock of a devnet and of its commands by whole days. It needs `faketime`.

use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

use vatrena_types::Day;

use super::{Devnet, Signal};

/// Holds the offset of every process that runs in its directory, in seconds.
const OFFSET_FILE: &str = "clock-offset";
pub const DAY_S: i64 = 86_400;

/// The `faketime` wrapper is not asked for it, since that fails if a process with its id has left a semaphore.
pub static LIBRARY: LazyLock<String> = LazyLock::new(|| {
    let directories = std::fs::read_dir("/usr/lib").unwrap();
    (directories.map(|entry| entry.unwrap().path()))
        .chain(["/usr/lib", "/usr/lib64"].map(Into::into))
        .map(|directory| directory.join("faketime/libfaketimeMT.so.1"))
        .find(|path| path.exists())
        .expect("libfaketime is not installed")
        .display()
        .to_string()
});

fn read_offset_s(directory: &Path) -> Option<i64> {
    let text = std::fs::read_to_string(directory.join(OFFSET_FILE)).ok()?;
    Some(text.parse().unwrap())
}

pub fn apply_day_offset(directory: &Path, command: &mut Command) {
    if let Some(offset_s) = read_offset_s(directory) {
        command.env("LD_PRELOAD", &*LIBRARY).envs([
            ("FAKETIME", &*format!("{offset_s:+}")),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
            ("FAKETIME_FORCE_MONOTONIC_FIX", "0"),
            ("FAKETIME_DISABLE_SHM", "1"),
            ("TZ", "UTC"),
        ]);
    }
}

impl Devnet {
    /// Starts a network that forgets ids, at noon tomorrow, so that no test crosses midnight.
    pub fn start_with_retention(validator_count: u16, retention_days: u16) -> Self {
        let offset_s = DAY_S + DAY_S / 2 - jiff::Timestamp::now().as_second() % DAY_S;
        Self::start_with_offset(validator_count, retention_days, offset_s)
    }

    /// Starts a network that forgets ids, with a clock that is `offset_s` ahead.
    pub fn start_with_offset(validator_count: u16, retention_days: u16, offset_s: i64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join(OFFSET_FILE), offset_s.to_string()).unwrap();
        let options = format!("--id-retention-days {retention_days}");
        Self::start_with_options(directory, validator_count, &options)
    }

    /// Restarts the network `day_count` days later.
    pub fn advance_days(&mut self, day_count: u16) {
        self.advance_days_with_options(day_count, "");
    }

    /// Like [`Self::advance_days`], with further `options` of `vatrena devnet`.
    pub fn advance_days_with_options(&mut self, day_count: u16, options: &str) {
        self.process.stop_with(Signal::TERM);
        let offset_s = read_offset_s(self.get_directory()).unwrap() + i64::from(day_count) * DAY_S;
        self.write_file(OFFSET_FILE, offset_s.to_string());
        self.restart_with_options(options);
    }

    pub fn get_today(&self) -> Day {
        let offset_s = read_offset_s(self.get_directory()).unwrap_or(0);
        Day::from_timestamp_ms(
            (jiff::Timestamp::now().as_second() + offset_s).unsigned_abs() * 1_000,
        )
    }
}
