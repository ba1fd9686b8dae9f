//! `retune init`

use std::path::PathBuf;

use miette::{IntoDiagnostic, Result, bail};
use retune_net::{Authority, ClusterFile, Right};

#[derive(clap::Args)]
pub struct Init {
    /// Where to write the files
    #[arg(long)]
    dir: PathBuf,
    /// Where the controllers will be reached
    #[arg(long, required = true, value_name = "HOST:PORT", value_delimiter = ',', value_parser = address)]
    controllers: Vec<String>,
    /// Authenticate links with nodes, but do not encrypt them. Only for a network that you trust
    #[arg(long)]
    plain_bulk: bool,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let files = [
            (Right::Member, "cluster.toml", "nodes and controllers"),
            (Right::Control, "control.toml", "operators, who submit, switch, set, drain and stop"),
            (Right::Feed, "feed.toml", "sources and consumers"),
            (Right::Watch, "watch.toml", "those who only look"),
        ];
        if let Some(taken) = files.iter().map(|(_, name, _)| self.dir.join(name)).find(|path| path.exists()) {
            let help = "new credentials would shut out all who have the old; remove it if you mean to";
            bail!(help = help, "{} already exists", taken.display());
        }
        std::fs::create_dir_all(&self.dir).into_diagnostic()?;
        let mut cluster = ClusterFile::named(self.controllers);
        cluster.encrypt_bulk = !self.plain_bulk;
        let authority = Authority::generate().into_diagnostic()?;
        for (right, name, users) in files {
            let path = self.dir.join(name);
            let credentials = authority.issue(right).into_diagnostic()?;
            cluster.clone().with_credentials(credentials).write(&path).into_diagnostic()?;
            println!("{} is for {users}", path.display());
        }
        Ok(())
    }
}

fn address(word: &str) -> Result<String, String> {
    match word.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(word.into()),
        _ => Err("expected a host and a port, such as head1:7400".into()),
    }
}
