//! The `Host` names that the operator ports of nodes and gateways answer.
//!
//! These ports have no authentication. A web page could read them through a browser that reaches them, by resolving
//! its own name to their address. Its requests then carry that name.

use std::net::IpAddr;

use hyper::{Request, header::HOST, http::uri::Authority};

/// They reveal little, and load balancers send them the name of the service.
const PROBE_PATHS: [&str; 2] = ["/health", "/ready"];

/// Fails with the text of the refusal, unless `request` is a probe, has no `Host`, or names
/// an IP address, `localhost` or one of `allowed_names`.
pub fn check_operator_host<B>(
    request: &Request<B>,
    allowed_names: &[String],
) -> Result<(), &'static str> {
    let is_allowed = |authority: Authority| {
        let name = authority.host().trim_end_matches('.');
        let mut names = (allowed_names.iter().map(String::as_str)).chain(["localhost"]);
        name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || names.any(|allowed| allowed.trim_end_matches('.').eq_ignore_ascii_case(name))
    };
    let mut hosts = request.headers().get_all(HOST).iter();
    let is_accepted = PROBE_PATHS.contains(&request.uri().path())
        || hosts.all(|host| Authority::try_from(host.as_bytes()).is_ok_and(is_allowed));
    is_accepted.then_some(()).ok_or(
        "unknown name in the Host header; use an IP address, or add the name, without a port, to operator_hosts\n",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_and_known_names_are_accepted_except_in_probes() {
        for (path, host, expected) in [
            ("/status", "127.0.0.1:7403", true),
            ("/status", "10.1.2.3", true),
            ("/status", "[::1]:7403", true),
            ("/status", "localhost:9000", true),
            ("/metrics", "Node.Bank.example.:7403", true),
            ("/ready", "other.example", true),
            ("/status", "other.example", false),
            ("/metrics", "127.0.0.1.other.example", false),
            ("/", "localhost.other.example", false),
            ("/", "a b", false),
        ] {
            let request = Request::get(path).header(HOST, host).body(()).unwrap();
            let result = check_operator_host(&request, &["node.bank.example".to_owned()]);
            assert_eq!(result.is_ok(), expected, "{host}{path}");
        }
    }
}
