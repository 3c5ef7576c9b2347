//! The status page in a real browser.

use vatrena_node::operator::{MemberState, Verdict};

use crate::browser::Browser;
use crate::harness::cluster::Cluster;
use crate::harness::{Signal, wait_until};
use crate::network::DELTA_MS;

/// Gives the network and the validators of every later report long names that look like markup.
const RENAMING_SCRIPT: &str = "(original => window.fetch = async (...parameters) => {
    const report = await (await original(...parameters)).json();
    report.network_name = '<b id=injected>' + 'N'.repeat(200);
    for (const named of [...report.members, ...report.findings.flatMap(finding => finding.parties)]) {
        named.name = '<b id=injected>' + 'W'.repeat(60) + named.name;
    }
    return Response.json(report);
})(window.fetch) && null";

/// The number of cells of the validators' table that the right edge of its visible part crosses.
const CUT_CELL_COUNT: &str = "[...document.querySelectorAll('#members td')].filter(cell => {
    const [box, edge] = [cell.getBoundingClientRect(), cell.closest('.scroller').getBoundingClientRect().right];
    return box.left < edge - 2 && box.right > edge + 2;
}).length";
const PROXY_ERROR_SCRIPT: &str = "(window.fetch = async () => new Response('<html>Bad Gateway</html>', { status: 502 })) && null";

fn wait_for_refresh(browser: &Browser) {
    let previous = browser.read_text("#updated");
    wait_until("the page is refreshed", || {
        browser.read_text("#updated") != previous
    });
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn page_shows_each_incident_on_a_desktop_and_on_a_phone() {
    let mut cluster = Cluster::create_monitored(7, DELTA_MS);
    cluster.create_follower("follower", &[1]);
    cluster.start_validators();
    let browser = Browser::start_session(&cluster.get_path("."));
    cluster.wait_until_healthy();
    browser.set_viewport(1_140, 1_000);
    browser.open_page(&cluster, "validator-0");
    wait_until("the title has the verdict and the node", || {
        browser.evaluate_expression("document.title") == "Healthy · member-0 · Vatrena"
    });
    browser.save_screenshot("healthy");

    let hash = browser.evaluate_expression(
        "(getSelection().selectAllChildren(document.querySelector('#blocks .hash')), String(getSelection()))",
    );
    assert_eq!(hash.as_str().unwrap().len(), 32);
    (0..2).for_each(|_| wait_for_refresh(&browser));
    assert_eq!(browser.evaluate_expression("String(getSelection())"), hash);
    browser.wait_for_text("#blocks-heading", "not updated while selected");
    browser.evaluate_expression("getSelection().empty()");
    browser.wait_for_text("#faults", "0 faulty, 3 tolerated: 3 more may fail");

    cluster.send_payments(100);
    browser.wait_for_text("#throughput-detail", "Mean of 10 s, with rejected ones");
    cluster.stop_node("validator-5", Signal::TERM);
    cluster.pause_node(
        "validator-3",
        std::time::Duration::from_millis(4 * DELTA_MS),
    );
    browser.wait_for_text("#verdict", Verdict::AtRisk.get_title());
    browser.wait_for_text("#members tr", "member-5");
    browser.wait_for_text("#fault-detail", "1 down");
    browser.wait_for_text("#margin", "from member-5");
    assert_eq!(
        browser.evaluate_expression("document.querySelector('#margin-meter .track div').className"),
        "critical"
    );
    (0..2).for_each(|_| wait_for_refresh(&browser));
    browser.save_screenshot("status-page");
    let error = cluster.read_status("validator-0").unwrap().members[5]
        .last_error
        .clone();
    browser.wait_for_text("#members tr", &error.unwrap());
    browser.evaluate_expression("document.querySelector('#member-headings button').click()");
    browser.wait_for_text("#members tr", "member-0 (this node)");

    // A selection in a finding survives updates, and a selection of everything stops none.
    let action = browser.evaluate_expression(
        "(getSelection().selectAllChildren(document.querySelector('[data-key=validators_absent] p')), String(getSelection()))",
    );
    (0..2).for_each(|_| wait_for_refresh(&browser));
    assert!(action.as_str().unwrap().starts_with("Action: "), "{action}");
    assert_eq!(
        browser.evaluate_expression("String(getSelection())"),
        action
    );
    browser.evaluate_expression("getSelection().selectAllChildren(document.body)");
    for name in ["validator-3", "validator-4", "validator-6"] {
        cluster.stop_node(name, Signal::TERM);
    }
    cluster.wait_for_report("validator-0", "an outage", |report| {
        report.members[6].state == MemberState::Down
    });
    browser.wait_for_text("#verdict", Verdict::Stopped.get_title());
    browser.wait_for_text("#findings li", "No block was finalized");
    browser.wait_for_text("#findings li", "Action: Ask these members");
    browser.wait_for_text("#faults", "3 tolerated: exceeded");
    assert_eq!(
        browser.evaluate_expression("getSelection().isCollapsed"),
        false
    );
    browser.evaluate_expression("getSelection().empty()");
    browser.save_screenshot("stopped");
    browser.set_viewport(375, 1_900);
    browser.save_screenshot("phone");
    browser.set_viewport(320, 1_900);
    browser.save_screenshot("small-phone");
    assert_eq!(browser.evaluate_expression(CUT_CELL_COUNT), 0);

    browser.evaluate_expression(RENAMING_SCRIPT);
    browser.wait_for_text("#members tr", "<b id=injected>WWW");
    browser.evaluate_expression(
        "document.querySelector('#members').closest('.scroller').scrollLeft = 9999",
    );
    browser.save_screenshot("phone-long-names");
    for condition in [
        "document.getElementById('injected') === null",
        "document.documentElement.scrollWidth <= innerWidth",
        "document.querySelector('#members').closest('.scroller').scrollLeft > 0",
        "document.querySelector('#members td').getBoundingClientRect().left >= 0",
        "document.querySelector('#members td').getBoundingClientRect().right < innerWidth / 2",
    ] {
        assert_eq!(browser.evaluate_expression(condition), true, "{condition}");
    }

    browser.evaluate_expression(PROXY_ERROR_SCRIPT);
    browser.wait_for_text("#failure", "HTTP 502");
    assert!(!browser.read_text("#failure").contains("<html>"));

    browser.set_viewport(1_140, 1_000);
    browser.open_page(&cluster, "validator-0");
    browser.wait_for_text("#updated", "Updated");
    cluster.stop_node("validator-0", Signal::TERM);
    browser.wait_for_text("#failure", "The node does not answer");
    browser.wait_for_text("#failure", "The data below is");
    assert_eq!(
        browser.evaluate_expression("document.title"),
        "No status · member-0 · Vatrena"
    );
    browser.save_screenshot("stale");

    cluster.start_node("follower");
    cluster.wait_for_report("follower", "anything", |_| true);
    browser.open_page(&cluster, "follower");
    browser.wait_for_text("#verdict", Verdict::NotServing.get_title());
    browser.wait_for_text("#upstreams", "refused by the peer");
    assert_eq!(browser.read_text("#leader"), "Unknown");
    browser.save_screenshot("follower");
}
