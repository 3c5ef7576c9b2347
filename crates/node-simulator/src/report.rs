//! The log of a run, on standard error, and its report, on standard output.

use std::{collections::BTreeSet, fmt, fmt::Write as _, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing::{Event, Subscriber, field::Field, level_filters::LevelFilter};
use tracing_subscriber::{Layer, layer::Context, prelude::*};
use vatrena_simulated_kernel::{access_kernel, get_elapsed_time, stop_trapping};

static MESSAGES: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub failure: Option<String>,
    pub simulated_time: Duration,
    pub trace_digest: u64,
    /// The distinct log messages, without their fields. They show which branches ran.
    pub messages: BTreeSet<String>,
}

struct Logger;

impl<S: Subscriber> Layer<S> for Logger {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (mut message, mut fields) = (String::new(), String::new());
        event.record(
            &mut |field: &Field, value: &dyn fmt::Debug| match field.name() {
                "message" => message = format!("{value:?}"),
                name => _ = write!(fields, " {name}={value:?}"),
            },
        );
        let host = access_kernel(|kernel| kernel.get_current_host_id());
        let (time_s, level) = (get_elapsed_time().as_secs_f64(), event.metadata().level());
        let line = format!(
            "{time_s:>9.4} {:<10} {level:<5} {message}{fields}\n",
            crate::network::describe_host(host)
        );
        eprint!("{line}");
        if !event
            .metadata()
            .target()
            .starts_with(env!("CARGO_CRATE_NAME"))
        {
            // The values in a node's message would make it unique.
            message.truncate(
                message
                    .find(|character: char| character == ':' || character.is_ascii_digit())
                    .unwrap_or(message.len()),
            );
        }
        MESSAGES.lock().insert(message);
    }
}

pub fn has_logged(text: &str) -> bool {
    (MESSAGES.lock().iter()).any(|message| message.contains(text))
}

/// Logs the events of all hosts, and makes a panic in any thread the failure of the run.
pub fn install_handlers() {
    tracing_subscriber::registry()
        .with(LevelFilter::INFO)
        .with(Logger)
        .init();
    std::panic::set_hook(Box::new(|panic| {
        stop_trapping();
        eprintln!(
            "{}\n{}",
            std::backtrace::Backtrace::force_capture(),
            panic.to_string().replace('\n', " ")
        );
        exit_with_report(Err(anyhow::anyhow!("{panic}")));
    }));
}

pub fn exit_with_report(result: anyhow::Result<()>) -> ! {
    stop_trapping();
    let report = Report {
        failure: result
            .err()
            .map(|error| format!("{error:#}").replace('\n', " ")),
        simulated_time: get_elapsed_time(),
        trace_digest: access_kernel(|kernel| kernel.get_statistics().trace_digest),
        messages: MESSAGES.lock().clone(),
    };
    println!(
        "{}",
        serde_json::to_string(&report).expect("the report has no map")
    );
    std::process::exit(0)
}
