//! Keeps a shared thread from waiting for the object store.
//!
//! Whether a request needs the store shows only deep inside its reads. So a shared thread first runs it without the
//! store, and passes it to another thread if it has needed the store.

use std::cell::Cell;

use vatrena_runtime::{QueueReceiver, QueueSender, Supervisor};

use crate::FinalizedLog;

#[derive(Clone, Copy, PartialEq, Eq)]
enum StoreAccess {
    Allowed,
    Forbidden,
    /// Forbidden, and a read has failed because of that.
    Refused,
}

thread_local! {
    static STORE_ACCESS: Cell<StoreAccess> = const { Cell::new(StoreAccess::Allowed) };
}

/// Runs `read`, whose reads of the object store fail at once. Returns `None` if there was such a read, since the
/// result may then report stored data as missing. `read` must therefore be safe to repeat.
pub fn try_read_locally<T>(read: impl FnOnce() -> T) -> Option<T> {
    let previous = STORE_ACCESS.replace(StoreAccess::Forbidden);
    let value = read();
    (STORE_ACCESS.replace(previous) != StoreAccess::Refused).then_some(value)
}

/// Returns whether this thread may read the store, and records a refusal.
pub(super) fn request_store_access() -> bool {
    let is_allowed = STORE_ACCESS.get() == StoreAccess::Allowed;
    if !is_allowed {
        STORE_ACCESS.set(StoreAccess::Refused);
    }
    is_allowed
}

/// Returns whether the enclosing [`try_read_locally`] will return `None`. A failed read then indicates no damage.
pub(crate) fn is_read_deferred() -> bool {
    STORE_ACCESS.get() == StoreAccess::Refused
}

/// The queue to which a server passes the requests that need the store. It is absent on the thread that serves
/// those, and on a node without a store.
pub struct Deferral<T>(Option<QueueSender<T>>);

impl<T> Deferral<T> {
    /// Returns the result of `read`, or queues the request from `create_request`, which also returns its heap bytes.
    /// A full queue drops the request.
    pub fn read_or_defer<R>(
        &self,
        read: impl FnOnce() -> R,
        create_request: impl FnOnce() -> (T, usize),
    ) -> Option<R> {
        let Some(queue) = &self.0 else {
            return Some(read());
        };
        let value = try_read_locally(read);
        if value.is_none() {
            let (request, heap_bytes) = create_request();
            queue.push_or_drop(request, heap_bytes);
        }
        value
    }
}

/// The names of a server's thread and of its queue.
pub type ServerNames = (&'static str, &'static str);

/// Starts a thread that runs `serve_requests`, and returns its queue. If `log` has an object store, a second such
/// thread, with `store_names`, serves the requests that the first one defers.
pub fn spawn_log_server<T: Send + 'static>(
    (supervisor, log): (&Supervisor, &FinalizedLog),
    [names, store_names]: [ServerNames; 2],
    queue_bytes: usize,
    serve_requests: impl Fn(&QueueReceiver<T>, &Deferral<T>) -> anyhow::Result<()>
    + Clone
    + Send
    + 'static,
) -> anyhow::Result<QueueSender<T>> {
    let spawn_server = |(thread_name, queue_name): ServerNames, deferral| {
        let (sender, requests) = supervisor.create_queue(queue_name, queue_bytes);
        let serve_requests = serve_requests.clone();
        let run_thread = move |_: &Supervisor| serve_requests(&requests, &deferral);
        supervisor
            .spawn_thread(thread_name, run_thread)
            .map(|()| sender)
    };
    let store_queue = (log.get_sealed_log()).map(|_| spawn_server(store_names, Deferral(None)));
    spawn_server(names, Deferral(store_queue.transpose()?))
}
