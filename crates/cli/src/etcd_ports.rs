//! The check that a member of etcd lets no stranger in. Its peer port serves the client API too, so both count.
//! It also refuses options that would hide the member's settings or its log from us.

use std::net::SocketAddr;

use miette::{Result, ensure};

/// Each option that opens a port, and the prefix of those that guard it.
const LISTENERS: [(&str, &str); 4] = [
    ("listen-client-urls", ""),
    ("listen-client-http-urls", ""),
    ("listen-metrics-urls", ""),
    ("listen-peer-urls", "peer-"),
];

/// Refuses flags with which etcd would listen beyond loopback without demanding certificates.
/// Like etcd, it takes an option that the flags lack from `variable`.
pub fn check_guarded(flags: &[String], variable: impl Fn(&str) -> Option<String>) -> Result<()> {
    let option = |name: &str| {
        last_value(flags, name)
            .or_else(|| variable(&format!("ETCD_{}", name.to_uppercase().replace('-', "_"))))
    };
    let is_set = |name: &str| option(name).is_some_and(|value| !value.is_empty());
    let is_on = |name: &str| option(name).is_some_and(|it| ["1", "t", "true"].contains(&&*it.to_lowercase()));
    ensure!(
        !is_set("config-file"),
        help = "give its settings as flags",
        "with --config-file or ETCD_CONFIG_FILE, etcd ignores all flags, including those that keep it safe"
    );
    ensure!(
        !is_set("wal-dir") && last_value(flags, "data-dir").is_none(),
        help = "stop the member, and move its log to member/wal in the --data-dir that comes before `--`",
        "with --wal-dir, ETCD_WAL_DIR or a second --data-dir, an old log could be neither found out nor replaced"
    );
    for (listen, port) in LISTENERS {
        // With `auto-tls` etcd demands nothing. With no authority it trusts all those of the system.
        let demands = is_on(&format!("{port}client-cert-auth"))
            && is_set(&format!("{port}trusted-ca-file"))
            && !is_on(&format!("{port}auto-tls"));
        for url in option(listen).iter().flat_map(|urls| urls.split(',')) {
            ensure!(
                is_local(url) || demands && url.starts_with("https://"),
                help = format!(
                    "use https://, --{port}client-cert-auth and --{port}trusted-ca-file, but not --{port}auto-tls, \
                     as deploy/systemd/etcd.env does"
                ),
                "with --{listen}, anybody who can reach {url} could call the etcd that keeps the cluster's records"
            );
        }
    }
    Ok(())
}

/// Go's flags have one dash or two. A value follows `=`, or is the next word unless the flag is a switch.
fn last_value(flags: &[String], name: &str) -> Option<String> {
    flags.iter().enumerate().rev().find_map(|(index, flag)| {
        let next = flags.get(index + 1).filter(|word| !word.starts_with('-'));
        match flag.strip_prefix('-')?.trim_start_matches('-').strip_prefix(name)? {
            "" => Some(next.map_or("true", String::as_str).to_owned()),
            rest => rest.strip_prefix('=').map(str::to_owned),
        }
    })
}

fn is_local(url: &str) -> bool {
    url.split_once("://").is_some_and(|(scheme, address)| {
        scheme.starts_with("unix")
            || address.starts_with("localhost:")
            || address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn accepts(flags: &str) -> bool {
        check_guarded(&Vec::from_iter(flags.split_whitespace().map(String::from)), |_| None).is_ok()
    }

    #[test]
    fn the_shipped_flags_guard_both_ports() {
        let (_, shipped) =
            include_str!("../../../deploy/systemd/etcd.env").split_once("MEMBER_FLAGS=").unwrap();
        assert!(accepts(shipped));
        assert!(!accepts(&shipped.replace("https:", "http:")));
        for demand in ["--client-cert-auth", "--peer-client-cert-auth"] {
            assert!(!accepts(&shipped.replace(demand, "")));
            assert!(!accepts(&format!("{shipped} {demand}=false")));
        }
    }

    #[test]
    fn flags_that_undo_the_shipped_ones_are_refused() {
        let (_, shipped) =
            include_str!("../../../deploy/systemd/etcd.env").split_once("MEMBER_FLAGS=").unwrap();
        for flag in [
            "--auto-tls",
            "--peer-auto-tls",
            "--trusted-ca-file=",
            "--peer-trusted-ca-file=",
            "--config-file e.yml",
            "--wal-dir=/log",
            "--data-dir /other",
        ] {
            assert!(!accepts(&format!("{shipped} {flag}")), "{flag}");
        }
        for variable in ["ETCD_CONFIG_FILE", "ETCD_WAL_DIR"] {
            assert!(check_guarded(&[], |name| (name == variable).then(|| "path".into())).is_err());
        }
    }

    #[test]
    fn the_ports_for_http_and_for_metrics_are_guarded_like_the_clients() {
        let guards = "--client-cert-auth --trusted-ca-file ca.pem";
        for flag in ["--listen-client-http-urls", "--listen-metrics-urls"] {
            assert!(accepts(&format!("{flag} http://127.0.0.1:2381")));
            assert!(accepts(&format!("{flag} https://0.0.0.0:2381 {guards}")));
            assert!(!accepts(&format!("{flag} http://0.0.0.0:2381 {guards}")));
            assert!(!accepts(&format!("{flag} https://0.0.0.0:2381")));
        }
    }

    #[test]
    fn only_loopback_needs_no_certificates() {
        assert!(accepts(""));
        assert!(accepts("--listen-peer-urls http://127.0.1.2:2380,http://[::1]:2380,http://localhost:1"));
        assert!(!accepts("-listen-peer-urls=http://127.0.0.1:2380,http://0.0.0.0:2381"));
        let variable = |name: &str| (name == "ETCD_LISTEN_CLIENT_URLS").then(|| "http://[::]:2379".into());
        assert!(check_guarded(&[], variable).is_err());
    }
}
