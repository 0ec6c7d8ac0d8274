"""The mathematics: losses, local steps, the exchange rules and the choice of their settings."""
