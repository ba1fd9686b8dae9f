//! The mark that says how the view is encoded in the control store. The encoding does not describe itself, so
//! another release's entries could be misread without any error.

/// Raise it with any change to how a section is encoded. The first format had no mark.
const FORMAT: u8 = 9;
const KEY: &str = "format";

#[derive(Debug, thiserror::Error)]
#[error(
    "the control store was written by another release of retune, and has been left as it is; read all output with \
     that release, and then start this one with the control store and the nodes' folders empty"
)]
pub struct OtherFormat;

pub(super) fn entry() -> (String, Vec<u8>) {
    (KEY.into(), vec![FORMAT])
}

/// Fails unless the control store that has these entries is empty, or in this release's format.
pub fn check_format(entries: &[(String, Vec<u8>)]) -> Result<(), OtherFormat> {
    (entries.is_empty() || entries.contains(&entry())).then_some(()).ok_or(OtherFormat)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ViewVersion;
    use crate::model::view::View;

    #[test]
    fn a_store_with_no_mark_is_refused_unless_it_is_empty() {
        let mut view = View::default();
        view.lineage.edit(ViewVersion(1)).begin_term(7, ViewVersion(1));
        let mut entries = view.update_since(ViewVersion(0)).entries();
        assert!(check_format(&[]).is_ok() && check_format(&entries).is_ok());
        entries.retain(|(key, _)| key != KEY);
        assert!(check_format(&entries).is_err());
    }
}
