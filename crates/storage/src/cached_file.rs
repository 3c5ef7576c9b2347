//! A read-only descriptor whose drop never waits for an archive.

use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::path::Path;
use vatrena_runtime::spawn_thread;

/// On a network file system `close` may never return. An archived file is therefore closed on a thread of
/// its own, which nothing joins.
#[derive(Debug)]
pub(crate) struct CachedFile<F: Send + 'static = Box<dyn crate::disk::DiskFile>> {
    /// `None` only during the drop.
    file: Option<F>,
    is_archived: bool,
}

impl<F: Send + 'static> CachedFile<F> {
    /// Wraps `file`, which was opened at `path`. It is archived if `path` is a symbolic link.
    pub(crate) fn new(file: F, path: &Path) -> Self {
        Self {
            file: Some(file),
            is_archived: path.is_symlink(),
        }
    }
}

impl<F: Send + 'static> Deref for CachedFile<F> {
    type Target = F;

    fn deref(&self) -> &F {
        self.file.as_ref().expect("only the drop takes `file`")
    }
}

impl<F: Send + 'static> Drop for CachedFile<F> {
    fn drop(&mut self) {
        if !self.is_archived {
            return;
        }
        // A failed spawn drops its closure on this thread, which must not close the file.
        let file = ManuallyDrop::new(self.file.take());
        if let Err(error) = spawn_thread("archive-close", move || {
            drop(ManuallyDrop::into_inner(file))
        }) {
            tracing::warn!(%error, "cannot spawn a thread to close an archived file, so it stays open");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::sync::mpsc;
    use std::thread::{self, ThreadId};

    use super::*;

    /// Sends the id of the thread that drops it.
    struct DropReporter(mpsc::Sender<ThreadId>);

    impl Drop for DropReporter {
        fn drop(&mut self) {
            self.0.send(thread::current().id()).unwrap();
        }
    }

    #[test]
    fn closes_only_an_archived_file_on_another_thread() {
        let directory = tempfile::tempdir().unwrap();
        let [local_path, link_path] = ["local", "link"].map(|name| directory.path().join(name));
        File::create(&local_path).unwrap();
        std::os::unix::fs::symlink(&local_path, &link_path).unwrap();
        let find_closing_thread = |path| {
            let (sender, receiver) = mpsc::channel();
            drop(CachedFile::new(DropReporter(sender), path));
            receiver.recv().unwrap()
        };
        assert_eq!(find_closing_thread(&local_path), thread::current().id());
        assert_ne!(find_closing_thread(&link_path), thread::current().id());
    }
}
