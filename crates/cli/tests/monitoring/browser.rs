//! Headless Chromium, driven through the WebDriver protocol.

use std::path::Path;
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::harness::cluster::Cluster;
use crate::harness::{Process, reserve_ports, wait_until};
use crate::network::create_agent;

pub struct Browser {
    session_url: String,
    _driver: Process,
}

fn post_command(url: &str, body: Value) -> Value {
    let mut response = create_agent().post(url).send(body.to_string()).unwrap();
    let text = response.body_mut().read_to_string().unwrap();
    assert!(response.status().is_success(), "{url} failed: {text}");
    serde_json::from_str::<Value>(&text).unwrap()["value"].take()
}

impl Browser {
    /// Keeps the profile and the log in `directory`.
    pub fn start_session(directory: &Path) -> Self {
        let port = reserve_ports(1);
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={port}"));
        let driver = Process::spawn_prepared(directory, command);
        let url = format!("http://127.0.0.1:{port}");
        wait_until("chromedriver listens", || {
            create_agent().get(format!("{url}/status")).call().is_ok()
        });
        let profile = format!("--user-data-dir={}", directory.join("browser").display());
        let mut arguments = vec![
            "--headless",
            "--disable-gpu",
            "--hide-scrollbars",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            &profile,
        ];
        arguments.extend(
            rustix::process::geteuid()
                .is_root()
                .then_some("--no-sandbox"),
        );
        let capabilities = json!({ "capabilities": { "alwaysMatch": { "goog:chromeOptions": { "args": arguments } } } });
        let session = post_command(&format!("{url}/session"), capabilities);
        Self {
            session_url: format!("{url}/session/{}", session["sessionId"].as_str().unwrap()),
            _driver: driver,
        }
    }

    pub fn open_url(&self, url: &str) {
        post_command(&format!("{}/url", self.session_url), json!({ "url": url }));
    }

    /// Opens the status page of the node `name`.
    pub fn open_page(&self, cluster: &Cluster, name: &str) {
        self.open_url(&format!(
            "http://{}/",
            cluster.read_config(name).operator_listen
        ));
    }

    pub fn evaluate_expression(&self, expression: &str) -> Value {
        let body = json!({ "script": format!("return {expression}"), "args": [] });
        post_command(&format!("{}/execute/sync", self.session_url), body)
    }

    /// Returns the visible text of the first element that matches `selector`, or an empty string.
    pub fn read_text(&self, selector: &str) -> String {
        let text = self.evaluate_expression(&format!(
            "document.querySelector('{selector}')?.innerText ?? ''"
        ));
        text.as_str().unwrap().to_owned()
    }

    #[track_caller]
    pub fn wait_for_text(&self, selector: &str, expected: &str) {
        wait_until(&format!("{selector} shows {expected:?}"), || {
            self.read_text(selector).contains(expected)
        });
    }

    pub fn set_viewport(&self, width: u32, height: u32) {
        let parameters =
            json!({ "width": width, "height": height, "deviceScaleFactor": 1, "mobile": false });
        let body = json!({ "cmd": "Emulation.setDeviceMetricsOverride", "params": parameters });
        post_command(&format!("{}/goog/cdp/execute", self.session_url), body);
    }

    /// Writes `NAME.png` into `$VATRENA_SCREENSHOT_DIRECTORY`, if that is set.
    pub fn save_screenshot(&self, name: &str) {
        if let Some(directory) = std::env::var_os("VATRENA_SCREENSHOT_DIRECTORY") {
            let body = json!({ "cmd": "Page.captureScreenshot", "params": {} });
            let image = post_command(&format!("{}/goog/cdp/execute", self.session_url), body);
            let bytes = BASE64_STANDARD
                .decode(image["data"].as_str().unwrap())
                .unwrap();
            std::fs::write(Path::new(&directory).join(format!("{name}.png")), bytes).unwrap();
        }
    }
}

impl Drop for Browser {
    /// Ends Chromium, which would outlive a killed driver.
    fn drop(&mut self) {
        _ = create_agent().delete(&self.session_url).call();
    }
}
