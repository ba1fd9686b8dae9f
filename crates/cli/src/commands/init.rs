//! `retune init`

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use miette::{IntoDiagnostic, Result, bail};
use retune_net::{Authority, ClusterFile, Right};

use crate::log::say;

const HTTP_FILES: [&str; 3] = ["control.token", "watch.token", "authority.pem"];

#[derive(clap::Args)]
pub struct Init {
    /// Where to write the files
    #[arg(long)]
    dir: PathBuf,
    /// Where the controllers will be reached
    #[arg(long, required = true, value_name = "HOST:PORT", value_delimiter = ',', value_parser = address)]
    controllers: Vec<String>,
    /// Authenticate links with nodes, but do not encrypt them. Only for a network that you trust
    // About halves the processor time of each crossing of the network: from 0.8 to 0.4 core-seconds a GB,
    // both ends together, on loopback. Off because whoever can tap the network can then read those links, and
    // whoever can inject packets can take one over. Turn it on only if you trust the network and processors
    // are the limit. See journal/network.md.
    #[arg(long)]
    plain_bulk: bool,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let files = [
            (Right::Member, "cluster.toml", "nodes and controllers"),
            (Right::Control, "control.toml", "operators, who submit, switch, set, drain and stop"),
            (Right::Feed, "feed.toml", "sources"),
            (Right::Read, "read.toml", "consumers"),
            (Right::Watch, "watch.toml", "those who only look"),
        ];
        let names = files.iter().map(|(_, name, _)| *name).chain(HTTP_FILES);
        if let Some(taken) = names.map(|name| self.dir.join(name)).find(|path| path.exists()) {
            let help = "new credentials would shut out all who have the old; remove it if you mean to";
            bail!(help = help, "{} already exists", taken.display());
        }
        std::fs::create_dir_all(&self.dir).into_diagnostic()?;
        let hosts: Vec<_> = self.controllers.iter().filter_map(|it| Some(split(it)?.0.into())).collect();
        let mut cluster = ClusterFile::named(self.controllers);
        cluster.encrypt_bulk = !self.plain_bulk;
        let authority = Authority::generate().into_diagnostic()?;
        let member = authority.issue_at(Right::Member, &hosts).into_diagnostic()?;
        for (right, name, users) in files {
            let path = self.dir.join(name);
            let credentials = match right {
                Right::Member => member.clone(),
                _ => authority.issue(right).into_diagnostic()?,
            };
            cluster.clone().with_credentials(credentials).write(&path).into_diagnostic()?;
            say!("{} is for {users}", path.display());
        }
        let for_http = [
            (member.token(Right::Control), "operators, on the dashboard and the API"),
            (member.token(Right::Watch), "those who only look there, and Prometheus"),
            (member.authority, "browsers and scripts, to know the controllers by"),
        ];
        for (name, (text, users)) in HTTP_FILES.into_iter().zip(for_http) {
            let path = self.dir.join(name);
            let mode = if name.ends_with(".token") { 0o600 } else { 0o644 };
            let file = File::options().write(true).create(true).truncate(true).mode(mode).open(&path);
            file.and_then(|mut file| writeln!(file, "{}", text.trim_end())).into_diagnostic()?;
            say!("{} is for {users}", path.display());
        }
        Ok(())
    }
}

fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':').filter(|(host, _)| !host.is_empty())?;
    Some((host.trim_matches(['[', ']']), port.parse().ok()?))
}

fn address(word: &str) -> Result<String, String> {
    split(word).map(|_| word.into()).ok_or("expected a host and a port, such as head1:7400".into())
}
