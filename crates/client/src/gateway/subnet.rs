//! The addresses from which a gateway takes packets.

use std::net::IpAddr;
use std::str::FromStr;

use ipnet::IpNet;

/// Written as `10.0.3.0/24`, or as one address.
#[derive(Clone, Copy, Debug)]
pub struct Subnet(IpNet);

impl Subnet {
    pub fn contains(&self, address: IpAddr) -> bool {
        self.0.contains(&address.to_canonical())
    }
}

impl FromStr for Subnet {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Subnet, Self::Err> {
        let subnet = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        subnet.map(Subnet).or(Err("give an IP address, or a subnet such as 10.0.3.0/24"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subnet_has_the_addresses_with_its_prefix() {
        let contains = |subnet: &str, address: &str| {
            subnet.parse::<Subnet>().unwrap().contains(address.parse().unwrap())
        };
        assert!(contains("10.0.3.0/24", "10.0.3.255") && contains("10.0.3.0/24", "::ffff:10.0.3.1"));
        assert!(!contains("10.0.3.0/24", "10.0.2.255") && !contains("10.0.3.1", "10.0.3.0"));
        assert!(contains("::/0", "fe80::1") && !contains("::/0", "10.0.3.1"));
        assert!("10.0.3.0/33".parse::<Subnet>().is_err());
    }
}
