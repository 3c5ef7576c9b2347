//! No thread is detached.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::{self, ThreadId};

use vatrena_runtime::spawn_thread;

/// Sends the id of the thread that drops it.
struct DropReporter(mpsc::Sender<ThreadId>);

impl Drop for DropReporter {
    fn drop(&mut self) {
        self.0.send(thread::current().id()).unwrap();
    }
}

/// A detached thread would drop its own result.
#[test]
fn a_thread_whose_handle_is_dropped_is_joined_by_a_later_spawn() {
    let (id_sender, id_receiver) = mpsc::channel();
    let (result_sender, result_receiver) = mpsc::channel();
    drop(spawn_thread("dropped", move || result_receiver.recv()).unwrap());
    result_sender.send(DropReporter(id_sender)).unwrap();
    let dropping_thread = loop {
        spawn_thread("later", || ()).unwrap().join().unwrap();
        if let Ok(id) = id_receiver.try_recv() {
            break id;
        }
    };
    assert_eq!(dropping_thread, thread::current().id());
}

fn list_source_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        _ if path.file_stem().is_some_and(|stem| stem == "tests") => Vec::new(),
        Ok(entries) => entries
            .flat_map(|entry| list_source_files(&entry.unwrap().path()))
            .collect(),
        Err(_) if path.extension().is_some_and(|name| name == "rs") => vec![path.to_owned()],
        Err(_) => Vec::new(),
    }
}

/// Clippy has one list of disallowed functions, which the crates without IO use.
#[test]
fn only_spawn_thread_creates_a_join_handle() {
    let mut paths = list_source_files(Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap());
    // These crates start the threads of a simulated kernel, which ends them itself.
    paths.retain(|path| {
        !path
            .iter()
            .any(|name| name == "simulated-kernel" || name == "node-simulator")
    });
    paths.retain(|path| {
        let source = fs::read_to_string(path).unwrap();
        let code = source.split("\nmod tests {").next().unwrap();
        code.contains("thread::spawn(") || code.contains("thread::Builder")
    });
    assert!(
        matches!(&paths[..], [path] if path.ends_with("runtime/src/thread.rs")),
        "use vatrena_runtime::spawn_thread in {paths:?}"
    );
}
