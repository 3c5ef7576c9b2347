//! SIGINT, SIGTERM and SIGHUP.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, Result};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::{sync::oneshot, time::timeout};
use vatrena_runtime::spawn_thread;

/// How long the threads may take to stop after a signal. It is below the service's `TimeoutStopSec`.
const STOP_TIMEOUT: Duration = Duration::from_secs(25);

/// Whether some part of the process has taken charge of the signals.
static IS_HANDLED: AtomicBool = AtomicBool::new(false);

/// Starts a permanent thread that calls `terminate` with the number of a signal that arrives before any
/// [`StopSignals::install_handlers`]. Without a handler, the first process of a container ignores both signals.
/// With `ends_on_hangup`, it also calls it for any SIGHUP.
pub fn install_default_handler(
    terminate: fn(i32) -> !,
    ends_on_hangup: bool,
) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build()?;
    let mut signals = runtime.block_on(async { StopSignals::register_signals() })?;
    if ends_on_hangup {
        let mut hangups = runtime.block_on(async { signal(SignalKind::hangup()) })?;
        runtime.spawn(async move {
            hangups.recv().await;
            terminate(SignalKind::hangup().as_raw_value())
        });
    }
    let thread = spawn_thread("signals", move || {
        loop {
            let kind = runtime.block_on(signals.receive_signal());
            if !IS_HANDLED.load(Ordering::SeqCst) {
                terminate(kind.as_raw_value());
            }
        }
    })?;
    std::mem::forget(thread);
    Ok(())
}

/// From its creation, the two signals no longer terminate the process, and none is missed.
pub struct StopSignals([Signal; 2]);

impl StopSignals {
    pub fn install_handlers() -> std::io::Result<Self> {
        let signals = Self::register_signals()?;
        IS_HANDLED.store(true, Ordering::SeqCst);
        Ok(signals)
    }

    fn register_signals() -> std::io::Result<Self> {
        Ok(Self([
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
        ]))
    }

    /// Runs `stop_threads`, and returns its result and whether a signal has arrived. After a signal it waits
    /// only for `STOP_TIMEOUT`, since a thread may be in a system call that never returns.
    pub async fn run_stop<T: Send + 'static>(
        &mut self,
        is_signaled: bool,
        stop_threads: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<(T, bool)> {
        let (sender, mut receiver) = oneshot::channel();
        spawn_thread("stop", move || _ = sender.send(stop_threads()))?;
        if !is_signaled {
            tokio::select! {
                () = self.wait_for_signal() => {}
                result = &mut receiver => return Ok((result??, false)),
            }
        }
        let result = timeout(STOP_TIMEOUT, receiver).await.ok().with_context(|| {
            format!("a thread has not stopped within {STOP_TIMEOUT:?}; a disk or an archive may not answer")
        })?;
        Ok((result??, true))
    }

    pub async fn wait_for_signal(&mut self) {
        self.receive_signal().await;
    }

    async fn receive_signal(&mut self) -> SignalKind {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => SignalKind::interrupt(),
            _ = terminate.recv() => SignalKind::terminate(),
        }
    }
}
